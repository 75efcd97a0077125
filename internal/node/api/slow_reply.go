package api

import (
	"net/http"
	"time"

	"github.com/covey-live/baton/internal/media/feed"
)

// slowReplyDelay is below the time for which a file stays in the window of live.m3u8, which counts it until then.
const slowReplyDelay = 5 * time.Second

// slowReplies holds the parts of 1,700 viewers at 6 Mbps.
var slowReplies = &feed.Budget{MaxBytes: 256 << 20}

// chargeSlowReply counts byteCount from slowReplyDelay to the end of r. Beyond the budget, the largest
// such reply loses its connection. The handler must call stop.
func chargeSlowReply(r *http.Request, byteCount int) (stop func() bool) {
	return time.AfterFunc(slowReplyDelay, func() {
		ctx, account := slowReplies.OpenAccount(r.Context())
		defer account.Close()
		_ = account.ChargeStep(ctx, byteCount) // Its error is the end of ctx.
		<-ctx.Done()
		if r.Context().Err() == nil {
			closeConnection(r)
		}
	}).Stop
}
