package base

// Party is whom a transaction works for, so that a leaseholder can share its memory fairly. The zero Party is the
// database itself.
type Party struct {
	Role      uint32
	Superuser bool
}

// MayStop reports whether another party's transaction may be stopped to make room for this one's.
func (p Party) MayStop(other Party) bool {
	return other != Party{} && (p.Superuser || !other.Superuser)
}
