package workload

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const second = time.Second

func createPlan(t *testing.T, text string) *Plan {
	t.Helper()
	parsed, err := Parse([]byte(text))
	require.NoError(t, err)
	return NewPlan(parsed)
}

func TestDefaults(t *testing.T) {
	expected := createPlan(t, `
seed: 1
duration_s: 60
dns_ttl_s: 5
sites: [{name: a, region: a, node_count: 1}, {name: b}, {name: c}]
broadcasters: [{count: 1, start_s: [0, 5], bitrate_kbps: 6000, chunk_interval_ms: 100, keyframe_ratio: 1,
  drop_interval_s: 0, drop_duration_s: 1, drop_mode: reset, reconnect_to: nearest}]
readers: [{count: 1, zipf_exponent: 1, start_position: live}]
faults: [{at_s: 0, target: a/1, type: kill, peer: nodes, disk: same, disk_latency_ms: 200}]`)
	require.Equal(t, expected, createPlan(t, "\ufeffbroadcasters: [{}]\r\nreaders: [{}]\r\nfaults: [{}]\r\n"))
	require.Equal(t, topology.Node{ID: "site2/1", Site: "site2", Region: "site2"}, createPlan(t, "sites: [{}, {}, {}]").Nodes[2])
	require.Len(t, createPlan(t, "").Nodes, 3)
}

func TestErrorsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"duration: 5":                                `unknown key "duration"`,
		"broadcasters: [{zipf_exponent: 1}]":         `unknown key "broadcasters[0].zipf_exponent"`,
		"readers: [{drop_mode: reset}]":              `unknown key "readers[0].drop_mode"`,
		"sites: [{nodes: 2}]":                        `unknown key "sites[0].nodes"`,
		"faults: [{at: 2}]":                          `unknown key "faults[0].at"`,
		"faults: [{at_s: 2s}]":                       "faults[0].at_s: expected a number",
		"faults:\n-":                                 "list entry faults[0] is empty",
		"broadcasters: [{count: 2.5}]":               "broadcasters[0].count: expected an integer",
		"seed: 1\n---\nseed: 2":                      "more than one YAML document",
		"duration_s: 0":                              "duration_s is 0",
		"duration_s: -1":                             "line 1, column 13: time -1",
		"duration_s: .nan":                           "time .nan",
		"sites: [{name: a}]":                         "sites has 1 entries",
		"sites: [{name: a}, {name: a}, {}]":          `sites[1].name "a" is a duplicate`,
		"sites: [{name: ../a}, {}, {}]":              `sites[0].name "../a"`,
		"sites: [{node_count: 0}, {}, {}]":           "sites[0].node_count is 0",
		"rtt_ms: [[a, b]]":                           "[selector, selector, ms]",
		"rtt_ms: [[a, d, 5]]":                        `rtt_ms[0][1] "d"`,
		"broadcasters: [{count: -1}]":                "broadcasters[0].count is -1",
		"broadcasters: [{start_s: [3, 1]}]":          "min=3s above max=1s",
		"broadcasters: [{start_s: [1, 2, 3]}]":       "range has 3 elements",
		"broadcasters: [{site_weights: {d: 1}}]":     `unknown site "d"`,
		"broadcasters: [{site_weights: {a: 0}}]":     "no weight above 0",
		"broadcasters: [{chunk_interval_ms: 0}]":     "chunk_interval_ms",
		"broadcasters: [{chunk_interval_ms: 10000}]": "7500000 bytes",
		"broadcasters: [{drop_mode: slow}]":          `broadcasters[0].drop_mode is "slow"`,
		"readers: [{}]":                              "no stream to read",
		"faults: [{type: slow_cpu}]":                 "faults[0].slowdown_factor is 0",
		"faults: [{slowdown_factor: 2}]":             "type kill, which takes no slowdown_factor",
		"faults: [{target: a/2}]":                    `faults[0].target "a/2"`,
		"faults: [{type: partition, peer: d}]":       `faults[0].peer "d"`,
		"random_faults: {concurrency: 4}":            "random_faults.concurrency is 4",
	} {
		_, err := Parse([]byte(text))
		require.ErrorContains(t, err, expected, text)
	}
}

func TestShippedWorkloadsAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../workloads/*.yaml")
	require.NoError(t, err)
	largePaths, err := filepath.Glob("../../../workloads/*/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, largePaths)
	for _, path := range append(paths, largePaths...) {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotEmpty(t, createPlan(t, string(text)).Streams, path)
	}
}

func TestRoundTrips(t *testing.T) {
	plan := createPlan(t, `
sites: [{name: a, region: east, node_count: 2}, {name: b, region: east}, {name: c}, {name: d}]
rtt_ms: [[east, c, 40], [c, a/2, 55.5], [a, a, 9]]`)
	a1, a2, b, c, d := plan.Nodes[0], plan.Nodes[1], plan.Nodes[2], plan.Nodes[3], plan.Nodes[4]
	require.Zero(t, plan.GetRoundTrip(a1, a2))
	require.Equal(t, 20*time.Millisecond, plan.GetRoundTrip(a1, b))
	require.Equal(t, 80*time.Millisecond, plan.GetRoundTrip(a1, d))
	require.Equal(t, 40*time.Millisecond, plan.GetRoundTrip(c, a1))
	require.Equal(t, 55500*time.Microsecond, plan.GetRoundTrip(a2, c))
	require.Equal(t, 40*time.Millisecond, plan.GetRoundTrip(plan.Sites[0].GetLocation(), c))
}

func TestClientsFollowTheirDistributions(t *testing.T) {
	const text = `
duration_s: 100
broadcasters: [{count: 1000, site_weights: {a: 2, c: 1}, start_s: 10, drop_interval_s: 8, stream_duration_s: 2.05}]
readers: [{count: 10000, zipf_exponent: 2}]`
	plan := createPlan(t, text)
	require.Equal(t, plan, createPlan(t, text))
	require.NotEqual(t, plan.Streams[0].Drops, createPlan(t, text+"\nseed: 2").Streams[0].Drops)
	homeCounts, dropCount := map[string]int{}, 0
	for _, stream := range plan.Streams {
		homeCounts[stream.Home.Name]++
		dropCount += len(stream.Drops)
		require.Equal(t, 21, stream.ChunkCount)
		require.False(t, slices.ContainsFunc(stream.Drops, func(drop Interval) bool { return drop.Start < 10*second || drop.Start >= 100*second }))
	}
	require.Equal(t, map[string]int{"a": 667, "c": 333}, homeCounts)
	require.InEpsilon(t, 1000*90/(8+1), dropCount, 0.05)
	require.InEpsilon(t, 4*len(plan.Streams[1].Readers), len(plan.Streams[0].Readers), 0.1)
	require.Equal(t, 10*second, plan.Streams[0].Readers[0].Start)
}

func TestDisconnectIsSpreadEvenly(t *testing.T) {
	plan := createPlan(t, "broadcasters: [{count: 12}]\nfaults: [{type: disconnect, target: b, at_s: 10, spread_s: 8, duration_s: 1}]")
	var drops Intervals
	for _, stream := range plan.Streams {
		require.Equal(t, stream.Home.Name == "b", len(stream.Drops) == 1)
		drops = MergeIntervals(drops, stream.Drops)
	}
	require.Equal(t, Intervals{{10 * second, 11 * second}, {12 * second, 13 * second}, {14 * second, 15 * second}, {16 * second, 17 * second}}, drops)
	require.Equal(t, 11*second, drops.GetTimeOutside(12500*time.Millisecond))
	require.Equal(t, 10*second, plan.FirstFaultTime)
}

func TestFindIsolations(t *testing.T) {
	for faults, expected := range map[string]map[string]Intervals{
		"{type: partition, target: a, at_s: 1, duration_s: 2}":                         {"a": {{second, 3 * second}}},
		"{type: partition, target: a, duration_s: 5, spread_s: 4}":                     {"a": {{2 * second, 5 * second}}},
		"{type: partition, target: a, peer: all, one_way: true}":                       {"a": {{0, Forever}}},
		"{type: partition, target: east, peer: a, one_way: true}":                      {"a": {{0, Forever}}},
		"{type: partition, target: b, peer: a}, {type: partition, target: c, peer: b}": {"b": {{0, Forever}}},
		"{type: partition, target: a/1}":                                               {},
		"{type: partition, target: a, peer: clients}":                                  {},
		"{type: kill, target: a}":                                                      {},
	} {
		plan := createPlan(t, "sites: [{name: a, node_count: 2}, {name: b, region: east}, {name: c, region: east}]\nfaults: ["+faults+"]")
		require.Equal(t, expected, plan.NodeFaults.FindIsolations(plan.Nodes), faults)
	}
}

func TestRandomFaultsStayWithinTheFaultModel(t *testing.T) {
	plan := createPlan(t, "duration_s: 600\nsites: [{}, {node_count: 3}, {}, {}, {}]\nrandom_faults: {concurrency: 2, data_loss_site: site1}")
	isAny := func(Fault) bool { return true }
	for _, at := range plan.NodeFaults.ListBoundaries(isAny) {
		require.LessOrEqual(t, at, 600*second)
		faultySites := map[string]bool{}
		for _, node := range plan.Nodes {
			if plan.NodeFaults.HasFault(node.ID, at, isAny) {
				faultySites[node.Site] = true
			}
		}
		require.LessOrEqual(t, len(faultySites), 2)
	}
	for _, node := range plan.Nodes {
		losses := plan.NodeFaults.FindIntervals(node.ID, func(fault Fault) bool { return fault.Disk != DiskSame })
		require.Equal(t, node.Site == "site1", len(losses) > 0, node.ID)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("broadcasters: [{start_s: [0, 1], site_weights: {a: 1}}]\nrtt_ms: [[a, b, 5]]\nfaults: [{type: pause}]")
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := Parse([]byte(text))
		if err == nil {
			require.GreaterOrEqual(t, len(parsed.ListNodes()), topology.MinSiteCount)
		}
	})
}
