package participant

import "regionfast/internal/kv/rpc"

// A commit brings each of its ranges two requests, which were a tenth of all that a node allocated. Both mostly end by
// waiting with their attempt for the log, and by being answered from there. Nothing else then knows of them, so those
// are used again. Any other is left to Go's collector.

// maxSpareRequests is several turns of a busy shard, in 200 KiB.
const maxSpareRequests = 512

// NewRequest returns an empty Request, which the caller must not keep once it has been served.
func (s *Server) NewRequest() *Request {
	last := len(s.spareRequests) - 1
	if last < 0 {
		return &Request{reusable: true}
	}
	q := s.spareRequests[last]
	s.spareRequests[last] = nil
	s.spareRequests = s.spareRequests[:last]
	return q
}

// reuseIfAnswered takes a request that has been served again after it waited with its attempt.
func (s *Server) reuseIfAnswered(q *Request) {
	ofCommit := q.Kind == rpc.Prepare || q.Kind == rpc.Resolve
	if q.reusable && q.answered && ofCommit && len(s.spareRequests) < maxSpareRequests {
		*q = Request{reusable: true}
		s.spareRequests = append(s.spareRequests, q)
	}
}
