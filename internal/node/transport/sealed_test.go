package transport

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// exportTestKey stands for the exporter of one TLS connection.
func exportTestKey(label string, context []byte, length int) ([]byte, error) {
	digest := sha256.Sum256(append([]byte(label), context...))
	return digest[:length], nil
}

// newTestCipher returns a cipher whose next record has the number recordCount.
func newTestCipher(t testing.TB, label string, recordCount uint64) *recordCipher {
	c := &recordCipher{exportKey: exportTestKey, label: label, recordCount: recordCount}
	require.NoError(t, c.deriveKey(recordCount/recordsPerKey))
	return c
}

// sliceInput returns no more than it is asked for, and overwrites it at the next call.
type sliceInput struct{ unread, peeked []byte }

func (s *sliceInput) peekInput(byteCount int) ([]byte, error) {
	clear(s.peeked)
	if len(s.unread) == 0 {
		return nil, io.EOF
	}
	if len(s.unread) < byteCount {
		return nil, io.ErrUnexpectedEOF
	}
	s.peeked = bytes.Clone(s.unread[:byteCount])
	return s.peeked, nil
}

func (s *sliceInput) discardInput(byteCount int) { s.unread = s.unread[byteCount:] }

// readSealed reads into destinations of random sizes until the first error.
func readSealed(t testing.TB, c *recordCipher, sealed []byte, seed uint64) (plaintext []byte, err error) {
	reader, random := sealedReader{input: &sliceInput{unread: sealed}, cipher: c}, rand.New(rand.NewPCG(seed, 0))
	for err == nil {
		destination := make([]byte, 1+random.IntN(1<<random.IntN(17)))
		var byteCount int
		byteCount, err = reader.Read(destination)
		plaintext = append(plaintext, destination[:byteCount]...)
	}
	byteCount, repeatedErr := reader.Read(make([]byte, 100))
	require.Zero(t, byteCount)
	require.Equal(t, err, repeatedErr)
	return plaintext, err
}

func sealEach(t testing.TB, c *recordCipher, plaintexts ...string) (records [][]byte) {
	for _, plaintext := range plaintexts {
		record, err := c.appendRecords(nil, []byte(plaintext))
		require.NoError(t, err)
		records = append(records, record)
	}
	return records
}

func TestSealedRecordsHaveTheDocumentedKeysAndNonces(t *testing.T) {
	sender := newTestCipher(t, dialerKeyLabel, recordsPerKey-1)
	records := sealEach(t, sender, "last of key 0", "first of key 1")
	for keyIndex, expected := range []string{"last of key 0", "first of key 1"} {
		key, _ := exportTestKey("EXPORTER-baton-peer-sealed-dialer", []byte{0, 0, 0, 0, 0, 0, 0, byte(keyIndex)}, 16)
		block, err := aes.NewCipher(key)
		require.NoError(t, err)
		aead, err := cipher.NewGCM(block)
		require.NoError(t, err)
		length, nonce := []byte{0, byte(len(expected))}, binary.BigEndian.AppendUint64(make([]byte, 4), uint64(1<<23-1+keyIndex))
		require.Equal(t, slices.Concat(length, aead.Seal(nil, nonce, []byte(expected), length)), records[keyIndex])
	}
}

func TestSealedReaderStopsAtTheFirstInvalidRecord(t *testing.T) {
	records := sealEach(t, newTestCipher(t, dialerKeyLabel, 0), "one", "two", "six")
	reflected := sealEach(t, newTestCipher(t, acceptorKeyLabel, 1), "two")[0]
	inputs := map[string][]byte{
		"repeated":  records[0],
		"omitted":   records[2],
		"reflected": reflected,
		"empty":     make([]byte, sealedOverheadBytes),
		"oversized": append([]byte{0x40, 1}, make([]byte, 2*maxRecordPlaintextBytes)...),
		"truncated": records[1][:len(records[1])-1],
	}
	for index := range records[1] {
		changed := bytes.Clone(records[1])
		changed[index] ^= 1
		inputs[string(rune('A'+index))+": changed"] = changed
	}
	for name, second := range inputs {
		plaintext, err := readSealed(t, newTestCipher(t, dialerKeyLabel, 0), slices.Concat(records[0], second), 1)
		require.Equal(t, "one", string(plaintext), name)
		require.NotErrorIs(t, err, io.EOF, name)
	}
}

// FuzzSealedRecords seals writes of random sizes across a change of the key, and overwrites a part of the result
// with damage. The reader must return everything if that has changed nothing, and otherwise only earlier bytes.
func FuzzSealedRecords(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed, uint32(seed*997), bytes.Repeat([]byte{0x40}, int(seed%3)))
	}
	f.Fuzz(func(t *testing.T, seed uint64, position uint32, damage []byte) {
		random, firstRecord := rand.New(rand.NewPCG(seed, 1)), recordsPerKey-1-seed%4
		sender := newTestCipher(t, dialerKeyLabel, firstRecord)
		var expected, sealed []byte
		for index := range 8 {
			written := bytes.Repeat([]byte{byte(index)}, 1+random.IntN(1<<random.IntN(17)))
			var err error
			sealed, err = sender.appendRecords(sealed, written)
			require.NoError(t, err)
			expected = append(expected, written...)
		}
		damaged := bytes.Clone(sealed)
		copy(damaged[int(position)%len(sealed):], damage)
		plaintext, err := readSealed(t, newTestCipher(t, dialerKeyLabel, firstRecord), damaged, seed)
		isIntact := bytes.Equal(sealed, damaged)
		require.True(t, bytes.HasPrefix(expected, plaintext))
		require.Equal(t, isIntact, len(plaintext) == len(expected))
		require.Equal(t, isIntact, err == io.EOF) //nolint:errorlint // A wrapped io.EOF would be no clean end.
	})
}

func TestFramesAreSealedWithEveryAdmittedRelease(t *testing.T) {
	for _, name := range []string{release4Protocol, release5Protocol} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			current, other := newPair(t)
			other.config.TLS.NextProtos = []string{name}
			clusterMap := buildMap(current, other).WithMinRelease(topology.Release4)
			current.startWithMap(clusterMap)
			other.startWithMap(clusterMap)
			exchangeOnEveryLane(current, other)
			for index, byteCount := range []int{minUncopiedBytes, maxRecordPlaintextBytes + 1, 1 << 20} {
				payload := bytes.Repeat([]byte{byte(index + 1)}, byteCount)
				current.sendMessage(other, env.LaneMedia, index, payload)
				require.True(t, bytes.Equal(payload, other.requireMessage(current, index).payload))
			}
			firstRecords := map[string]bool{}
			for authenticated := range current.authenticated.Range {
				c := authenticated.(*connection)
				hasAES := c.tls.ConnectionState().CipherSuite == tls.TLS_AES_128_GCM_SHA256
				require.Equal(t, hasAES, c.sendCipher != nil)
				if c.sendCipher != nil {
					for _, direction := range []*recordCipher{c.sendCipher, c.receiveCipher} {
						record := string(sealEach(t, &recordCipher{exportKey: direction.exportKey, label: direction.label}, "first")[0])
						require.False(t, firstRecords[record], "two connections or directions share a key")
						firstRecords[record] = true
					}
				}
			}
		})
	}
}
