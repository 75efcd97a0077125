package handoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

// testClient holds what an event of a test may change.
type testClient struct {
	*Detector
	now, receivedAt, stalledUntil time.Duration
}

type events map[int]func(*testClient)

func receiveOwnerFrame(c *testClient) { c.receivedAt = c.now }
func completeDial(c *testClient)      { c.HandleDialed(c.now, c.now-80*time.Millisecond) }
func adviseStall(c *testClient) {
	c.receivedAt = c.now
	c.HandleAdvice(protocol.Advice{Standby: "b", IsStalled: true})
}

func setRejoin(rejoin Rejoin) func(*testClient) { return func(c *testClient) { c.SetRejoin(rejoin) } }

func setSlowness(c *testClient) { c.SetSlowness(time.Second) }

func sendNotice(owner protocol.OwnerState, sequence uint32) func(*testClient) {
	return func(c *testClient) { c.HandleNotice(c.now, protocol.Notice{Owner: owner, Sequence: sequence}) }
}

// Times are in milliseconds. The owner is 40 ms away, and was last heard at 0.
func TestDetectorActions(t *testing.T) {
	type actions = map[int]Action
	for name, test := range map[string]struct {
		events   events
		end      int
		expected actions
	}{
		"confirmed by the standby":  {events{250: sendNotice(protocol.OwnerSilent, 0)}, 5000, actions{250: MoveToStandby}},
		"early notice":              {events{100: sendNotice(protocol.OwnerSilent, 0)}, 5000, actions{220: MoveToStandby}},
		"only the standby's notice": {events{100: sendNotice(protocol.OwnerSilent, 0), 200: receiveOwnerFrame, 400: receiveOwnerFrame}, 600, actions{}},
		"only the client's silence": {events{420: sendNotice(protocol.OwnerAlive, 1)}, 5000, actions{300: Probe, 1140: MoveToStandby}},
		"owner answers the probe":   {events{420: sendNotice(protocol.OwnerAlive, 1), 1130: receiveOwnerFrame}, 1400, actions{300: Probe}},
		"answer to an older probe":  {events{350: receiveOwnerFrame, 700: sendNotice(protocol.OwnerAlive, 1)}, 1300, actions{300: Probe, 650: Probe}},
		"access link is down":       {events{3000: receiveOwnerFrame}, 3200, actions{300: Probe, 1000: StartDialing, 3000: StopDialing}},
		"both nodes have failed":    {events{1300: completeDial}, 5000, actions{300: Probe, 1000: StartDialing, 1620: MoveToDialed}},
		"notice crosses the probe":  {events{310: sendNotice(protocol.OwnerSilent, 0)}, 5000, actions{300: Probe, 310: MoveToStandby}},
		"outage delays a notice":    {events{800: sendNotice(protocol.OwnerSilent, 0), 900: receiveOwnerFrame}, 1100, actions{300: Probe}},
		"owner answers no SYN":      {events{400: setRejoin(RejoinUnanswered), 1300: completeDial}, 5000, actions{300: Probe, 1000: StartDialing, 1460: MoveToDialed}},
		"owner refuses dials":       {events{400: setRejoin(RejoinFailed), 520: completeDial}, 5000, actions{300: Probe, 400: StartDialing, 520: MoveToDialed}},
		"standby was stalled too": {
			events{3000: sendNotice(protocol.OwnerUnknown, 1), 3100: completeDial, 4900: receiveOwnerFrame}, 5100,
			actions{300: Probe, 1000: StartDialing, 4900: StopDialing},
		},
		"client was stalled": {
			events{100: sendNotice(protocol.OwnerSilent, 0), 150: func(c *testClient) { c.stalledUntil = 2 * time.Second }, 2010: receiveOwnerFrame}, 2200, actions{},
		},
		"sparse heartbeats": {events{
			50: func(c *testClient) { c.HandleAdvice(protocol.Advice{Standby: "b", IsSparse: true}) }, 100: sendNotice(protocol.OwnerSilent, 0),
		}, 5000, actions{420: MoveToStandby}},
		"slow owner":                 {events{50: setSlowness}, 3000, actions{1300: Probe, 2000: StartDialing}},
		"slow owner that has failed": {events{50: setSlowness, 250: sendNotice(protocol.OwnerSilent, 0)}, 5000, actions{250: MoveToStandby}},
		"owner cannot commit":        {events{100: adviseStall}, 5000, actions{100: MoveToStandby}},
		"standby cannot commit either": {
			events{50: sendNotice(protocol.OwnerUnknown, 0), 100: adviseStall, 300: sendNotice(protocol.OwnerAlive, 0)}, 5000, actions{300: MoveToStandby},
		},
		"owner cannot commit after a new address": {
			events{600: adviseStall, 800: sendNotice(protocol.OwnerSilent, 1)}, 5000, actions{300: Probe, 600: ReconnectStandby, 800: MoveToStandby},
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, actual := &testClient{Detector: NewDetector(0, 40*time.Millisecond)}, actions{}
			c.HandleAdvice(protocol.Advice{Standby: "b"})
			sendNotice(protocol.OwnerAlive, 0)(c)
			for at, action := 0, Wait; at < test.end && action < MoveToStandby; at++ {
				c.now = time.Duration(at) * time.Millisecond
				if event := test.events[at]; event != nil {
					event(c)
				} else if at > 0 && c.now < max(c.GetDeadline(), c.stalledUntil) {
					continue
				}
				for action = c.Decide(c.now, c.receivedAt); action != Wait; action = c.Decide(c.now, c.receivedAt) {
					actual[at] = action
					if action >= MoveToStandby {
						break
					}
				}
			}
			require.Equal(t, test.expected, actual)
		})
	}
}
