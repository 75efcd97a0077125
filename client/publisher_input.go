package client

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"time"

	"github.com/covey-live/baton/protocol"
)

// maxInputReadAheadBytes limits how much of a growing file one update of the manifest covers.
const maxInputReadAheadBytes = 64 << 20

// extendInput adds the bytes of source to the record of this Publisher's input.
func (p *Publisher) extendInput(source io.Reader) error {
	count, err := io.Copy(p.inputHash, source)
	p.input.ByteCount, p.input.SHA256 = p.input.ByteCount+count, hex.EncodeToString(p.inputHash.Sum(nil))
	if err != nil {
		return fmt.Errorf("read the input: %w", err)
	}
	return nil
}

// identifyInput finds how much of options.Input the spool's session already has. An input that has
// grown is still the same one.
func (p *Publisher) identifyInput() error {
	if p.options.Input == nil {
		return nil
	}
	input, previous := io.NewSectionReader(p.options.Input, 0, p.options.Input.Size()), p.session.Input
	p.input.Start, p.inputHash = p.recoveredPosition, sha256.New()
	err := p.extendInput(io.LimitReader(input, previous.ByteCount))
	switch {
	case err != nil:
		return err
	case p.input.SHA256 == previous.SHA256 && previous.HasGap:
		return fmt.Errorf("the stream may have any part of this input, because a publisher sent it while the spool could not be written; " +
			"publish an empty input to deliver the spool, and then only the bytes that the stream lacks")
	case p.input.SHA256 == previous.SHA256:
		p.input.Start, p.status.RepeatedBytes = previous.Start, int64(p.recoveredPosition-previous.Start)
		p.input.WasFinished = previous.WasFinished || p.session.HasAckedWholeInput()
		// A new session would hold only the rest of the input.
		p.remainingRepeatedBytes, p.isSpooledSessionIdle = p.status.RepeatedBytes, p.isSpooledSessionIdle && p.status.RepeatedBytes == 0
	}
	return p.extendInput(input)
}

// skipRepeatedBytes returns the part of payload that the session lacks. It requires writeSlot.
func (p *Publisher) skipRepeatedBytes(payload []byte) []byte {
	count := min(int64(len(payload)), p.remainingRepeatedBytes)
	p.remainingRepeatedBytes -= count
	return payload[count:]
}

// recordInput precedes each chunk, so a Publisher that writes nothing keeps the previous record. It extends
// the record if the file has grown beyond it, and requires writeSlot.
func (p *Publisher) recordInput(chunk protocol.Chunk) error {
	inputEnd := int64(chunk.End() - p.input.Start)
	if excessBytes := inputEnd - p.input.ByteCount; p.inputHash != nil && excessBytes > 0 {
		file, start, _ := p.options.Input.Outer()
		excess := bytes.NewReader(chunk.Payload[int64(chunk.Length)-excessBytes:])
		err := p.extendInput(io.MultiReader(excess, io.NewSectionReader(file, start+inputEnd, maxInputReadAheadBytes)))
		if err != nil {
			return err
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.session.Input == p.input {
		return nil
	}
	p.session.Input = p.input
	return p.saveSession()
}

// waitForEndOfRepeatedInput delays the first connection of a Publisher whose session has all of its input, until the
// caller has ended it or written more. Before that, the node's Ended would start a session with nothing to send.
func (p *Publisher) waitForEndOfRepeatedInput() error {
	p.mutex.Lock()
	if p.hasOnlyRepeatedInput() && !p.isEnding {
		p.stalledSince = time.Time{}
	}
	p.mutex.Unlock()
	return p.waitUntil(p.ctx, func() bool { return !p.hasOnlyRepeatedInput() || p.isEnding }, nil)
}

// hasOnlyRepeatedInput requires the mutex.
func (p *Publisher) hasOnlyRepeatedInput() bool {
	return p.status.RepeatedBytes > 0 && p.session.HasAckedWholeInput() && p.countUnackedBytes() == 0
}
