package client

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
)

// inputRecord says that the chunks of a spool from Start on are a prefix of a PublisherOptions.Input.
// It is the zero value for any other input.
type inputRecord struct {
	Start     position `json:"start"`
	ByteCount int64    `json:"byte_count"`
	SHA256    string   `json:"sha256"`
	// HasGap is set if the stream may have more of the input than the spool knows.
	HasGap bool `json:"has_gap,omitempty"`
}

// hashInput covers the first byteCount bytes of input, or all if it has fewer.
func hashInput(input *io.SectionReader, byteCount int64) (string, error) {
	hash := sha256.New()
	if _, err := io.Copy(hash, io.NewSectionReader(input, 0, byteCount)); err != nil {
		return "", fmt.Errorf("read the input: %w", err)
	}
	return hex.EncodeToString(hash.Sum(nil)), nil
}

func newInputRecord(input *io.SectionReader, start position) (inputRecord, error) {
	hash, err := hashInput(input, input.Size())
	return inputRecord{Start: start, ByteCount: input.Size(), SHA256: hash}, err
}

// identifyInput finds how much of options.Input the spool's session already has. An input that has
// grown is still the same one.
func (p *Publisher) identifyInput() (err error) {
	input, previous := p.options.Input, p.session.Input
	if input == nil || input.Size() == 0 {
		return nil
	}
	if previous != (inputRecord{}) {
		switch hash, err := hashInput(input, previous.ByteCount); {
		case err != nil:
			return err
		case hash == previous.SHA256 && previous.HasGap:
			return fmt.Errorf("the stream may have any part of this input, because a publisher sent it while the spool could not be written; " +
				"publish an empty input to deliver the spool, and then only the bytes that the stream lacks")
		case hash == previous.SHA256:
			p.input, p.status.RepeatedBytes = previous, int64(p.recoveredPosition-previous.Start)
			// A new session would hold only the rest of the input.
			p.remainingRepeatedBytes, p.isSpooledSessionIdle = p.status.RepeatedBytes, p.isSpooledSessionIdle && p.status.RepeatedBytes == 0
			if input.Size() > previous.ByteCount {
				p.input, err = newInputRecord(input, previous.Start)
			}
			return err
		}
	}
	p.input, err = newInputRecord(input, p.recoveredPosition)
	return err
}

// skipRepeatedBytes returns the part of payload that the session lacks. It requires writeSlot.
func (p *Publisher) skipRepeatedBytes(payload []byte) []byte {
	count := min(int64(len(payload)), p.remainingRepeatedBytes)
	p.remainingRepeatedBytes -= count
	return payload[count:]
}

// recordInput precedes the first chunk of this Publisher, so one that writes nothing keeps the record.
func (p *Publisher) recordInput() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.session.Input == p.input {
		return nil
	}
	p.session.Input = p.input
	return p.saveSession()
}
