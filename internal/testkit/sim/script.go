package sim

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const (
	resultOK      = "ok"
	resultPending = "pending"
	// startupTime lets a new cluster catch up and measure its round trips.
	startupTime = 2 * time.Second
)

// scriptCommands maps each command to its handler, which returns the result.
// docs/testing.md describes them.
var scriptCommands = map[string]func(*scriptStep) string{
	"connect":    (*scriptStep).connectEncoder,
	"append":     (*scriptStep).appendChunk,
	"finish":     (*scriptStep).finishSession,
	"await":      (*scriptStep).awaitConnection,
	"disconnect": withoutResult(func(s *scriptStep) { s.getConnection().close() }),
	"abandon":    withoutResult(func(s *scriptStep) { s.getConnection().isAbandoned = true }),
	"stall":      withoutResult(func(s *scriptStep) { s.getConnection().isStalled = true }),
	"unstall":    withoutResult(func(s *scriptStep) { s.getConnection().resumeUplink() }),
	"stop-input": withoutResult(func(s *scriptStep) { s.getConnection().stopInput() }),
	"read":       (*scriptStep).readAllChunks,
	"follow":     (*scriptStep).followStream,
	"epoch":      (*scriptStep).requestEpoch,
	"end":        (*scriptStep).requestEnd,
	"delete":     (*scriptStep).requestDelete,
	"trim":       (*scriptStep).requestTrim,

	"issue-key": (*scriptStep).requestKey,
	"reset-key": (*scriptStep).requestKeyReset,
	"raise-key": (*scriptStep).raiseKeyGeneration,

	"await-request": (*scriptStep).awaitRequest,

	"broadcasts":     (*scriptStep).describeBroadcasts,
	"events":         (*scriptStep).describeEvents,
	"event-count":    (*scriptStep).countEvents,
	"event-times":    (*scriptStep).checkEventTimes,
	"history-size":   (*scriptStep).checkHistorySize,
	"jump-clock":     withoutResult((*scriptStep).jumpWallClocks),
	"skip-time":      withoutResult((*scriptStep).skipTime),
	"stop-receiver":  withoutResult(func(s *scriptStep) { s.webhooks.requestLossProbability = 1 }),
	"start-receiver": withoutResult(func(s *scriptStep) { s.webhooks = webhookFaults{} }),
	"block-receiver": forEachNode(func(s *scriptStep, node *world.Node) { s.webhooks.blockedNodes = append(s.webhooks.blockedNodes, node) }),

	"add-node":     (*scriptStep).addNodes,
	"remove-node":  (*scriptStep).removeNodes,
	"declare-lost": (*scriptStep).declareLost,

	"record":  (*scriptStep).describeRecord,
	"status":  (*scriptStep).describeNode,
	"copies":  (*scriptStep).countCopies,
	"stored":  (*scriptStep).countStoredSegments,
	"counter": (*scriptStep).describeCounter,
	"run":     withoutResult(func(s *scriptStep) { s.RunFor(must(time.ParseDuration(s.arguments[0]))) }),

	"connections":  (*scriptStep).describeConnections,
	"advise-move":  withoutResult((*scriptStep).adviseMove),
	"append-timed": (*scriptStep).appendTimedChunk,

	"crash":     forEachNode(func(_ *scriptStep, node *world.Node) { node.Crash() }),
	"restart":   forEachNode(func(_ *scriptStep, node *world.Node) { node.Restart() }),
	"pause":     forEachNode(func(_ *scriptStep, node *world.Node) { node.Pause() }),
	"resume":    forEachNode(func(_ *scriptStep, node *world.Node) { node.Resume() }),
	"fail-disk": forEachNode(func(_ *scriptStep, node *world.Node) { node.Disk.Fail() }),
	"fill-disk": forEachNode(func(_ *scriptStep, node *world.Node) { node.Disk.IsFull = true }),
	"slow-disk": forEachNode((*scriptStep).slowDisk),
	"snapshot":  forEachNode(func(s *scriptStep, node *world.Node) { s.snapshots[node] = node.Disk.TakeSnapshot() }),
	"roll-back": forEachNode((*scriptStep).rollBackDisk),
	"wipe":      forEachNode(func(s *scriptStep, node *world.Node) { s.replaceDisk(node, node.Disk.Wipe) }),
	"destroy":   forEachNode(func(s *scriptStep, node *world.Node) { s.loseNode(node) }),
	"corrupt":   forEachNode((*scriptStep).corruptChunk),

	"fail-reads":      forEachNode(func(_ *scriptStep, node *world.Node) { node.Disk.HasReadErrors = true }),
	"allow-reads":     forEachNode(func(_ *scriptStep, node *world.Node) { node.Disk.HasReadErrors = false }),
	"restart-process": forEachNode((*scriptStep).restartProcess),

	"forget-loss": func(s *scriptStep) string { return strconv.FormatBool(s.oracle.ForgetDataLoss()) },

	"isolate": forEachNode(func(s *scriptStep, node *world.Node) { s.Network.Isolate(node.ID) }),
	"hold":    withoutResult(func(s *scriptStep) { s.addPacketRule(world.Hold) }),
	"drop":    withoutResult(func(s *scriptStep) { s.addPacketRule(world.Drop) }),
	"deliver": withoutResult(func(s *scriptStep) { s.addPacketRule(world.Deliver) }),
	"release": (*scriptStep).releasePackets,
	"held":    func(s *scriptStep) string { return strconv.FormatBool(len(s.Network.Held) > 0) },
	"heal":    withoutResult((*scriptStep).healNetwork),
}

// scriptState is what the steps of one script share.
type scriptState struct {
	*Cluster
	stream      *oracle.Stream
	encoders    map[string]*encoder
	connections map[string]*connection
	snapshots   map[*world.Node]world.DiskImage
	packetRules []*packetRule
	// requestResult is that of the latest command that called awaitResult.
	requestResult *string
	// conditionEpoch is the result of the latest command "epoch".
	conditionEpoch protocol.Epoch
	// preemptionCount is the number of preemptions that results have reported.
	preemptionCount int
}

// scriptStep is one parsed command.
type scriptStep struct {
	*scriptState
	arguments []string
	// options loses each entry as it is used.
	options  map[string]string
	deadline time.Duration
}

// RunScript runs an interleaving on one stream of a new cluster, under the oracle's checks.
// Each line of script has the form
//
//	COMMAND [ARGUMENT...] [OPTION=VALUE...] [=> EXPECTED] [# COMMENT]
//
// The expected result defaults to "ok". Time passes only in "run" and while a command waits for
// its reply: for 2 s or the option wait, after which its result is "pending". With the option
// within, a command is repeated until it has the expected result.
func RunScript(config ClusterConfig, script string) error {
	var step string
	err := recoverViolation(func() {
		state := newScriptState(config)
		for index, line := range strings.Split(script, "\n") {
			line, _, _ = strings.Cut(line, "#")
			if strings.TrimSpace(line) != "" {
				step = fmt.Sprintf("line %d (%s)", index+1, strings.TrimSpace(line))
				state.Tracef("script: %s", step)
				state.runLine(line)
			}
		}
		state.checkPacketRules()
	})
	if err != nil {
		return fmt.Errorf("%s: %w", step, err)
	}
	return nil
}

func newScriptState(config ClusterConfig) *scriptState {
	s := &scriptState{
		Cluster:     NewCluster(config),
		encoders:    map[string]*encoder{},
		connections: map[string]*connection{},
		snapshots:   map[*world.Node]world.DiskImage{},
	}
	s.stream, s.Network.Filter = s.oracle.GetStream("s"), s.filterPacket
	s.RunFor(startupTime)
	return s
}

func (s *scriptState) runLine(line string) {
	command, expected, hasExpectation := strings.Cut(line, "=>")
	expected = strings.TrimSpace(expected)
	if !hasExpectation {
		expected = resultOK
	}
	startedAt := s.Now()
	for result, timeout := s.runCommand(command); result != expected; result, _ = s.runCommand(command) {
		if s.Now() >= startedAt+timeout {
			failScript("the result is %q, expected %q", result, expected)
		}
		s.RunFor(pollInterval)
	}
}

func (s *scriptState) runCommand(command string) (result string, retryTimeout time.Duration) {
	words := strings.Fields(command)
	handler, found := scriptCommands[words[0]]
	if !found {
		failScript("unknown command %q", words[0])
	}
	step := &scriptStep{scriptState: s, options: map[string]string{}}
	for _, word := range words[1:] {
		if name, value, isOption := strings.Cut(word, "="); isOption {
			step.options[name] = value
		} else {
			step.arguments = append(step.arguments, word)
		}
	}
	step.deadline = s.Now() + must(time.ParseDuration(step.takeOption("wait", maxResumeTime.String())))
	retryTimeout = must(time.ParseDuration(step.takeOption("within", "0")))
	result = handler(step)
	if len(step.options) > 0 {
		failScript("unknown options %v", step.options)
	}
	return result, retryTimeout
}

func (s *scriptStep) takeOption(name, defaultValue string) string {
	value, found := s.options[name]
	if !found {
		return defaultValue
	}
	delete(s.options, name)
	return value
}

func (s *scriptStep) takeOffset() protocol.Offset {
	return protocol.Offset(must(strconv.ParseUint(s.takeOption("offset", "0"), 10, 64)))
}

// awaitResult runs start, and then the world until start's completion is called or the step times out.
func (s *scriptStep) awaitResult(start func(done func(result string))) string {
	result := new(resultPending)
	s.requestResult = result
	start(func(final string) { *result = final })
	return s.awaitRequest()
}

func (s *scriptStep) awaitRequest() string {
	s.RunUntil(s.deadline-s.Now(), func() bool { return *s.requestResult != resultPending })
	return *s.requestResult
}

func (s *scriptStep) awaitError(start func(done func(error))) string {
	return s.awaitResult(func(done func(string)) { start(func(err error) { done(formatResult(resultOK, err)) }) })
}

func (s *scriptStep) getFirstNode() *world.Node { return s.GetNode(parseNodeID(s.arguments[0])) }

// parseNodeID lets the name of a site stand for its first node.
func parseNodeID(name string) topology.NodeID {
	if !strings.Contains(name, "/") {
		name += "/1"
	}
	return topology.NodeID(name)
}

// abbreviateNodeIDs reverses parseNodeID throughout text.
func abbreviateNodeIDs(text string) string { return strings.ReplaceAll(text, "/1", "") }

func formatResult(success string, err error) string {
	if err != nil {
		return string(protocol.GetCode(err))
	}
	return success
}

func withoutResult(run func(*scriptStep)) func(*scriptStep) string {
	return func(s *scriptStep) string {
		run(s)
		return resultOK
	}
}

func forEachNode(run func(*scriptStep, *world.Node)) func(*scriptStep) string {
	return withoutResult(func(s *scriptStep) {
		for _, name := range s.arguments {
			run(s, s.GetNode(parseNodeID(name)))
		}
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		failScript("%v", err)
	}
	return value
}

func failScript(format string, arguments ...any) { oracle.Failf("the script", format, arguments...) }
