package handoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestHostDelayPostponesAConfirmedMove(t *testing.T) {
	for _, hostDelay := range []time.Duration{0, 2 * time.Second} {
		d, now := NewDetector(0, 20*time.Millisecond), time.Duration(0)
		d.HandleAdvice(protocol.Advice{Standby: "https://standby.invalid"})
		d.HandleNotice(0, protocol.Notice{Owner: protocol.OwnerSilent})
		d.SetHostDelay(hostDelay)
		for d.Decide(now, 0) == Wait {
			now = d.GetDeadline()
		}
		require.Equal(t, MoveToStandby, d.Decide(now, 0))
		require.Equal(t, confirmedTimeout+hostDelay, now)
	}
}
