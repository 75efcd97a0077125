package archive

import (
	"crypto/md5"
	"fmt"
	"hash"
)

// partBytes is the size of a part, and of the largest object that is uploaded with one request.
const partBytes = 16 << 20

// etagDigest computes the ETag that S3 gives an object: the MD5 of its content, or for a multipart
// upload the MD5 of its parts' MD5s, and their count.
type etagDigest struct {
	part               hash.Hash
	remainingPartBytes int
	earlierDigests     []byte
}

func newETagDigest() *etagDigest { return &etagDigest{part: md5.New(), remainingPartBytes: partBytes} }

func (d *etagDigest) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if d.remainingPartBytes == 0 {
			d.earlierDigests, d.remainingPartBytes = d.part.Sum(d.earlierDigests), partBytes
			d.part.Reset()
		}
		count, _ := d.part.Write(rest[:min(len(rest), d.remainingPartBytes)]) // A hash never fails.
		rest, d.remainingPartBytes = rest[count:], d.remainingPartBytes-count
	}
	return len(data), nil
}

func (d *etagDigest) formatETag() string {
	digests := d.part.Sum(d.earlierDigests)
	if len(digests) == md5.Size {
		return fmt.Sprintf("%x", digests)
	}
	return fmt.Sprintf("%x-%d", md5.Sum(digests), len(digests)/md5.Size)
}
