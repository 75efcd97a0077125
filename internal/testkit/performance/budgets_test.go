package performance

import (
	"fmt"
	"testing"
)

// The sources of the budgets' figures.
const (
	operations = "operations"
	dataPath   = "data path"
	nodes30    = "30 nodes"
	nodes180   = "180 nodes"
)

// budgets limits work that costs the same on every machine. A change that raises a limit must say why in its reason,
// and one that lowers a figure should lower its limit. The limits per operation leave no room for one more message
// or write. Those of the storms are 5 to 20% above their figures, which vary with the seed. Those of the
// nodes' allocations are 30 to 45% above, because an overloaded host adds up to 20%.
var budgets = []struct {
	source, figure string
	limit          float64
	reason         string
}{
	{operations, "messages_per_start", 32.2, "a read of one acceptor; a Prepare and two Accepts, each to five acceptors and back; the first use of read lanes; the probes of idle media lanes meanwhile"},
	{operations, "synced_writes_per_start", 15.7, "a promise and two accepted records on each of five acceptors"},
	{operations, "messages_per_takeover", 40.8, "a Prepare and two Accepts, each to five acceptors and back; a fence of three replicas and back; two releases; about 3 since a lagging third copy is counted from its seal (K272)"},
	{operations, "synced_writes_per_takeover", 17.3, "the same as a start; about 1.5 since a lagging third copy is counted from its seal (K272)"},
	{operations, "messages_per_chunk", 4.8, "an append and an ack for each of two remote copies, and the heartbeats to standbys"},
	{operations, "synced_writes_per_chunk", 3.1, "one append per copy, before the store batches them"},
	{operations, "messages_per_idle_node_second", 83, "pings and pongs, which detect a failed node; about 5 that probe the lanes to replica candidates, and keep them from closing as idle"},

	{dataPath, "node_allocations_per_chunk", 210, "three nodes together; an unbatched chunk pays alone for its frames, writes, index entries and timers"},
	{dataPath, "node_allocated_bytes_per_byte", 0.7, "payloads are in pooled buffers, and the rest measures 0.36; a payload that is not recycled adds 1"},
	{dataPath, "client_allocations_per_chunk", 15.9, "a WriteChunk, a Flush and an ack"},

	{nodes30, "steady_connections_per_node", 260, "a media and a read lane to and from each replica candidate, of six sockets each; the control mesh is excluded"},
	{nodes180, "steady_connections_per_node", 260, "the number of replica candidates does not depend on the number of nodes"},
	{nodes30, "storm_connections_per_node", 320, "lanes to new replica candidates open, and those to former ones stay for 30 s"},
	{nodes180, "storm_connections_per_node", 320, "the same"},
	{nodes30, "dials_per_node", 26, "the accepted handshakes of new lanes, moved publishers and their standbys"},
	{nodes180, "dials_per_node", 33, "the same; fewer of the lanes that a takeover needs are already open"},
	{nodes30, "rolls_per_node", 5, "one roll for each stream that had a replica in the lost region"},
	{nodes180, "rolls_per_node", 5, "the same; a node of a silent region gets no copy until it has answered again"},
}

func TestBudgets(t *testing.T) {
	requireEnabled(t)
	allocations := countAllocations(t) // It precedes t.Parallel, because it counts those of this process too.
	t.Parallel()
	sources := map[string]runs{
		dataPath: allocations, operations: {countWorkPerOperation(*firstSeed)},
		nodes30: {runStormOn30Nodes(*firstSeed)}, nodes180: {runStormOn180Nodes(*firstSeed)},
	}
	rows := []string{"source\tfigure\tvalue\tbudget"}
	for _, budget := range budgets {
		value := sources[budget.source].listSortedValues(budget.figure)[0] // Load on the host only adds allocations.
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%g", budget.source, budget.figure, formatValue(value), budget.limit))
		if !(value <= budget.limit) { // NaN fails too.
			t.Errorf("%s (%s) rose to %s, above its budget of %g, which covers: %s.\nRemove the added work, or raise the budget in budgets_test.go and say why in its reason.",
				budget.figure, budget.source, formatValue(value), budget.limit, budget.reason)
		}
	}
	printTable(rows)
}
