package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"slices"
)

// On a connection that negotiates TLS_AES_128_GCM_SHA256, TLS carries only the two
// hellos. After its hello, each side sends its frames as a byte stream in sealed records:
//
//	plaintext length u16, big-endian, from 1 to 16,384 | AES-128-GCM ciphertext | tag, 16 bytes
//
// The length is the additional data. The records of a direction count from 0. Record n has the nonce n, as a
// big-endian integer of 96 bits, and the key with the index n / recordsPerKey. That key is the output of the
// TLS exporter (RFC 8446, section 7.5) for the sender's label, with the index as a big-endian u64 for context.
// So no key serves two connections or directions, and a record that is changed, repeated, moved or omitted fails
// authentication, which ends the connection. An end between two records is not authenticated: a link delivers
// only a prefix of its frames anyway, and never an incomplete one.
//
// Unlike crypto/tls, this encrypts from a payload into the batch, and decrypts from the read buffer into a
// frame's body. See journal/sealed-records.md.
const (
	dialerKeyLabel   = "EXPORTER-baton-peer-sealed-dialer"
	acceptorKeyLabel = "EXPORTER-baton-peer-sealed-acceptor"

	sealedKeyBytes, sealedLengthBytes, sealedTagBytes = 16, 2, 16
	sealedOverheadBytes                               = sealedLengthBytes + sealedTagBytes
	maxRecordPlaintextBytes                           = 16 << 10
	// recordsPerKey is below the 2^24.5 records of this size that RFC 8446, section 5.5, allows.
	recordsPerKey = 1 << 23
)

// keyExporter is tls.ConnectionState.ExportKeyingMaterial.
type keyExporter func(label string, context []byte, length int) ([]byte, error)

// recordCipher protects one direction of one connection. One goroutine at a time uses it.
type recordCipher struct {
	exportKey   keyExporter
	label       string
	recordCount uint64
	aead        cipher.AEAD
	nonce       [12]byte
}

// newRecordCiphers returns nil for a connection whose frames stay in TLS. Another cipher suite means that one
// side has no AES instructions.
func newRecordCiphers(state tls.ConnectionState, isDialer bool) (sending, receiving *recordCipher) {
	if state.CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		return nil, nil
	}
	dialer := &recordCipher{exportKey: state.ExportKeyingMaterial, label: dialerKeyLabel}
	acceptor := &recordCipher{exportKey: dialer.exportKey, label: acceptorKeyLabel}
	if isDialer {
		return dialer, acceptor
	}
	return acceptor, dialer
}

// startRecord sets aead and nonce for the next record.
func (c *recordCipher) startRecord() error {
	if c.recordCount%recordsPerKey == 0 {
		err := c.deriveKey(c.recordCount / recordsPerKey)
		if err != nil {
			return fmt.Errorf("derive the key of sealed record %d: %w", c.recordCount, err)
		}
	}
	binary.BigEndian.PutUint64(c.nonce[4:], c.recordCount)
	c.recordCount++
	return nil
}

func (c *recordCipher) deriveKey(keyIndex uint64) error {
	key, err := c.exportKey(c.label, binary.BigEndian.AppendUint64(nil, keyIndex), sealedKeyBytes)
	if err != nil {
		return err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return err
	}
	c.aead, err = cipher.NewGCM(block)
	return err
}

// appendRecords appends plaintext to batch, which must not overlap it, in as few records as possible.
func (c *recordCipher) appendRecords(batch, plaintext []byte) ([]byte, error) {
	batch = slices.Grow(batch, len(plaintext)+(len(plaintext)/maxRecordPlaintextBytes+1)*sealedOverheadBytes)
	for part := range slices.Chunk(plaintext, maxRecordPlaintextBytes) {
		err := c.startRecord()
		if err != nil {
			return batch, err
		}
		batch = binary.BigEndian.AppendUint16(batch, uint16(len(part)))
		batch = c.aead.Seal(batch, c.nonce[:], part, batch[len(batch)-sealedLengthBytes:])
	}
	return batch, nil
}

// bufferedInput is the buffer of a socket.
type bufferedInput interface {
	// peekInput waits for at least byteCount bytes. They are valid, and may be overwritten, until its next call.
	// It returns io.EOF only if the input ends without any.
	peekInput(byteCount int) ([]byte, error)
	discardInput(byteCount int)
}

// sealedReader returns only authenticated bytes. Its first error is final.
type sealedReader struct {
	input  bufferedInput
	cipher *recordCipher
	// unread is the rest of a record that was decrypted in the buffer of input.
	unread []byte
	err    error
}

// Read implements io.Reader.
func (r *sealedReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil && len(destination) > 0 {
		var isInDestination bool
		r.unread, isInDestination, r.err = r.openRecord(destination)
		if byteCount := len(r.unread); isInDestination {
			r.unread = nil
			return byteCount, r.err
		}
	}
	byteCount := copy(destination, r.unread)
	r.unread = r.unread[byteCount:]
	if len(r.unread) == 0 {
		r.unread = nil // An idle connection keeps no buffer alive.
	}
	return byteCount, r.err
}

// openRecord decrypts the next record into destination if it fits, and otherwise in place.
func (r *sealedReader) openRecord(destination []byte) (plaintext []byte, isInDestination bool, err error) {
	record, err := r.input.peekInput(sealedLengthBytes)
	if err != nil {
		return nil, false, err
	}
	length := int(binary.BigEndian.Uint16(record))
	if length == 0 || length > maxRecordPlaintextBytes {
		return nil, false, fmt.Errorf("sealed record %d has length=%d, expected 1 to %d", r.cipher.recordCount, length, maxRecordPlaintextBytes)
	}
	record, err = r.input.peekInput(length + sealedOverheadBytes)
	if err != nil {
		return nil, false, err
	}
	err = r.cipher.startRecord()
	if err != nil {
		return nil, false, err
	}
	ciphertext := record[sealedLengthBytes : length+sealedOverheadBytes]
	isInDestination = length <= len(destination)
	if !isInDestination {
		destination = ciphertext
	}
	plaintext, err = r.cipher.aead.Open(destination[:0], r.cipher.nonce[:], ciphertext, record[:sealedLengthBytes])
	if err != nil {
		return nil, false, fmt.Errorf("sealed record %d with length=%d: %w", r.cipher.recordCount-1, length, err)
	}
	r.input.discardInput(length + sealedOverheadBytes)
	return plaintext, isInDestination, nil
}
