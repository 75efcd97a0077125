package feed

import (
	"context"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// SetIndex is the part of hls.Service that finds the parameter sets which a publisher has sent only once.
type SetIndex interface {
	FindEarlierSets(ctx context.Context, stream string, codec mpegts.Codec, offset protocol.Offset) (mpegts.ParameterSets, error)
}

// BindSetIndex returns the function for the Demuxer of stream, whose work is charged to account. It is nil if index is.
func BindSetIndex(ctx context.Context, index SetIndex, stream string, account *Account) demux.FindSetsFunc {
	if index == nil {
		return nil
	}
	return func(codec mpegts.Codec, offset protocol.Offset) (mpegts.ParameterSets, error) {
		account.Pause()
		return index.FindEarlierSets(ctx, stream, codec, offset)
	}
}
