#!/bin/bash
# Measures what losses and overloads cost on one machine, and prints each run's verdict.
#
#   journal/results/losses.sh [PART...]
#
# Part      Runs                                                             Minutes, about
# peak      the peak of a pinned cluster that is over five minutes old       9
# us-east   ten losses at 70% of the peak, by kill and cut, three with TLS   14
# others    each other region, and the merchant's leaseholder, likewise      7
# stress    a loss at the peak, three times the peak, and a restart of all   8
# many      25 nodes: their peak, and five losses of us-east at 70% of it    15
# function  five losses of us-east at 1,500 calls of the function a second   8
# second    each other region, by kill and cut, while us-east catches up     10
# busy      such a second loss, with a busy loop on each core of the nodes   3
#
# The default is the first four. Without the first, set PEAK for the next three.
# Each run's whole output is kept in the folder LOGS.
# RUNS picks some of a part's losses, such as "1 2 3", and SCENARIOS some of stress. CORES is for each region.
# MANY_PEAK spares the search for the peak of 25 nodes. Their relay and their load need six cores besides.
set -u
REGIONFAST=${REGIONFAST:-bin/regionfast}
CORES=${CORES:-$(($(nproc) / 8))}
LOGS=${LOGS:-$(mktemp -d)}
mkdir -p "$LOGS"

# bench NAME ARGUMENT... prints the verdicts of a run, which come only after its ledger has passed the check.
bench() {
	local name=$1 kind=$2
	shift 2
	if "$REGIONFAST" bench "$kind" --ranges 60000 --cores-per-region "$CORES" --trace "$@" >"$LOGS/$name.txt" 2>&1; then
		grep -E '^(VERDICT|Peak:)' "$LOGS/$name.txt" | sed "s/\$/ ($name)/"
	else
		grep '^VERDICT' "$LOGS/$name.txt" | sed "s/\$/ ($name)/"
		echo "FAILED: $(tail -n 1 "$LOGS/$name.txt") ($name)"
	fi
}

# lose NAME VICTIM HOW ARGUMENT... keeps the victim away for 28 s.
lose() {
	local name=$1 victim=$2 how=$3
	shift 3
	bench "$name" ledger --rate $((PEAK * 7 / 10)) --duration 30s --lose-at 2s \
		--lose "$victim" --lose-how "$how" --memory 4GiB "$@"
}

part_peak() {
	bench peak ledger --find-peak --age 5m --rate $((CORES * 2500)) --growth 1.15 --duration 10s --memory 4GiB
	PEAK=$(awk '$1 == "Peak:" { print $2 }' "$LOGS/peak.txt")
}

part_us-east() {
	local ways=(cut kill)
	for run in ${RUNS:-$(seq 10)}; do
		case $run in
		2 | 5 | 8) lose "us-east-$run-tls" us-east "${ways[run % 2]}" --secure ;;
		*) lose "us-east-$run" us-east "${ways[run % 2]}" ;;
		esac
	done
}

part_others() {
	lose us-central us-central cut
	lose us-west us-west kill
	lose eu-west eu-west cut --secure
	lose eu-central eu-central kill
	# With one node in a region this would be us-east again. Two share the same cores, and get the same load.
	lose merchant merchant cut --nodes-per-region 2 --memory 2GiB
}

part_stress() {
	for scenario in ${SCENARIOS:-loss-at-peak flood restart}; do
		bench "$scenario" stress "$scenario" --peak "$PEAK" --memory 4GiB
	done
}

part_many() {
	local ways=(cut kill) nodes=(--nodes-per-region 5 --memory 1GiB)
	if [ -z "${MANY_PEAK:-}" ]; then
		bench many-peak ledger --find-peak --rate $((CORES * 1200)) --growth 1.15 --duration 10s "${nodes[@]}"
		MANY_PEAK=$(awk '$1 == "Peak:" { print $2 }' "$LOGS/many-peak.txt")
	fi
	for run in ${RUNS:-$(seq 5)}; do
		PEAK=$MANY_PEAK lose "many-$run" us-east "${ways[run % 2]}" "${nodes[@]}"
	done
}

part_function() {
	local ways=(cut kill)
	for run in ${RUNS:-$(seq 5)}; do
		bench "function-$run" ledger --function --rate 1500 --ranges 6000 --memory 3GiB --duration 50s --drain 3s \
			--lose us-east --lose-how "${ways[run % 2]}" --lose-at 5s --no-sweep
	done
}

# second NAME REGIONS WAYS ARGUMENT... loses each of the regions in each of the ways, while us-east catches up.
second() {
	local name=$1 regions=$2 ways=$3
	shift 3
	bench "$name" return --memory 3GiB --ballast-gb 0 --outage 24s --calm 5s \
		--second-loss "$regions" --second-loss-how "$ways" "$@"
}

part_second() { second second us-central,us-west,eu-west,eu-central kill,cut; }

# own_cores prints the cores that this script may use, one on a line. The regions get the first of them.
own_cores() {
	taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done
}

# The loops run for 60 s from the outage of us-east on, which takes in its return and the second loss. The nodes
# then lack the CPU for the load, so the verdict is missed. No node may give up its leases, and no transfer may stay
# unfinished.
part_busy() {
	local data
	data=$(mktemp -d)
	: >"$LOGS/busy.txt"
	second busy "${VICTIM:-us-central}" "${HOW:-cut}" --dir "$data" &
	until grep -q 'us-east is gone' "$LOGS/busy.txt" || [ -z "$(jobs -r)" ]; do sleep 0.2; done
	for core in $(own_cores | head -n $((5 * CORES))); do
		timeout 60 taskset -c "$core" sh -c 'while :; do :; done' &
	done
	wait
	cp "$data"/*.log "$LOGS"
	echo "Nodes that gave up their leases: $(grep -lE 'gives up its leases|lets them lapse' "$data"/*.log | wc -l) (busy)"
	rm -r "$data"
}

[ $# -gt 0 ] || set -- peak us-east others stress
for part in "$@"; do
	case $part in
	us-east | others | stress) : "${PEAK:?is not known: set it, or run the part peak first}" ;;
	esac
	"part_$part"
done
