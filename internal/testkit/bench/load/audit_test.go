package load

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/checker"
	"github.com/covey-live/baton/internal/testkit/synthetic"
	"github.com/covey-live/baton/protocol"
)

// newStallingAudit audits a stream of 4 acked chunks, of which storedCount exist. Its first
// stallCount reads stall after one chunk.
func newStallingAudit(storedCount, stallCount int, kinds *[]checker.Kind) *streamAudit {
	encoder := synthetic.Encoder{Profile: synthetic.Profile{BitsPerSecond: 8000, ChunkInterval: 100 * time.Millisecond, KeyframeRatio: 1}}
	history := checker.History{Encoder: encoder, AckedOffset: encoder.GetOffset(4)}
	return &streamAudit{
		log: checker.ReadLog{Encoder: encoder},
		readChunks: func(ctx context.Context, log *checker.ReadLog, onChunk func()) error {
			for sequence := log.FirstSequence; sequence < storedCount && ctx.Err() == nil; sequence++ {
				log.RecordChunk(protocol.NewChunk(encoder.GetOffset(sequence), encoder.GeneratePayload(sequence)), 0)
				onChunk()
				stallCount--
				if stallCount >= 0 {
					<-ctx.Done()
				}
			}
			return context.Cause(ctx)
		},
		checkLog: func(log *checker.ReadLog, _ error) {
			for _, violation := range history.CheckDurability(log) {
				*kinds = append(*kinds, violation.Kind)
			}
		},
	}
}

func TestAuditReadsAStalledStreamAgain(t *testing.T) {
	for name, test := range map[string]struct {
		storedCount, stallCount int
		expected                []checker.Kind
	}{
		"no stall":       {4, 0, nil},
		"one stall":      {4, 1, []checker.Kind{checker.ReadStall}},
		"two stalls":     {4, 2, []checker.Kind{checker.ReadStall}},
		"stall and loss": {3, 1, []checker.Kind{checker.AckedLoss, checker.ReadStall}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var kinds []checker.Kind
			runAudits(t.Context(), []*streamAudit{newStallingAudit(test.storedCount, test.stallCount, &kinds)}, 1)
			require.Equal(t, test.expected, kinds, name)
		})
	}
}

func TestAbandonedAuditReportsEveryStreamAsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kinds, startTime := make([][]checker.Kind, 100), time.Now()
		var audits []*streamAudit
		for index := range kinds {
			audits = append(audits, newStallingAudit(4, 2, &kinds[index]))
		}
		runAudits(t.Context(), audits, 1)
		require.Equal(t, 2*maxStallStreak*streamAuditTimeout, time.Since(startTime))
		for _, streamKinds := range kinds {
			require.Equal(t, []checker.Kind{checker.ReadStall}, streamKinds)
		}
	})
}
