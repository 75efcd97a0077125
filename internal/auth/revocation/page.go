package revocation

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/lease"
)

const (
	// rootName names the first page. A page's name is that of its cluster-wide value, and the key
	// of its local copy.
	rootName = "revocations.v1"
	// maxPageEntryCount keeps a page, which travels on the control lane, near 64 KB at 32 bytes an entry.
	maxPageEntryCount = 2000
	// maxPagesPerKey allows 500,000 entries per signing key. They take about 30 MB on each node,
	// and their references add 24 KB to the root.
	maxPagesPerKey = 250
	// referenceBase exceeds any current Unix time.
	referenceBase = 1 << 62
)

// page is one version of a part of the list. Its value is a CBOR map from token ID to expiry. A key
// that is too long for a token ID is the name of another page, and maps to referenceBase plus a
// version. A node that knows only the root therefore keeps it, and matches no token with it.
type page struct {
	version uint64
	entries auth.Revocations
	// references maps the name of each overflow page to its least current version. Only the root has any.
	references map[string]uint64
	// minExpiry and maxExpiry describe entries as they were decoded.
	minExpiry, maxExpiry int64
}

// formatPageName returns a name that is longer than auth.MaxTokenIDBytes.
func formatPageName(keyID string, index int) string {
	return fmt.Sprintf("%s.%x.%d", rootName, sha256.Sum256([]byte(keyID)), index)
}

func decodePage(value lease.ClusterValue) (page, error) {
	p := page{version: value.Version, entries: auth.Revocations{}, references: map[string]uint64{}, minExpiry: math.MaxInt64}
	if value.Version == 0 {
		return p, nil
	}
	err := cbor.Unmarshal(value.Data, &p.entries)
	if err != nil {
		return p, fmt.Errorf("decode version %d of a revocation page: %w", value.Version, err)
	}
	for key, number := range p.entries {
		if len(key) > auth.MaxTokenIDBytes {
			p.references[key] = uint64(number - referenceBase)
			delete(p.entries, key)
		} else {
			p.minExpiry, p.maxExpiry = min(p.minExpiry, number), max(p.maxExpiry, number)
		}
	}
	return p, nil
}

func (p page) encodeSuccessor() (lease.ClusterValue, error) {
	p.version++
	return p.encodeValue()
}

func (p page) encodeValue() (lease.ClusterValue, error) {
	merged := maps.Clone(p.entries)
	for name, version := range p.references {
		merged[name] = referenceBase + int64(version)
	}
	data, err := cbor.Marshal(merged)
	return lease.ClusterValue{Version: p.version, Data: data}, err
}

// conflictsWith reports whether other has the version of p and other content.
func (p page) conflictsWith(other page) bool {
	return other.version == p.version && (!maps.Equal(p.entries, other.entries) || !maps.Equal(p.references, other.references))
}

// hasEntryBeyond reports whether p has an entry that lasts past unixSeconds, and that other lacks or keeps for less long.
func (p page) hasEntryBeyond(other page, unixSeconds int64) bool {
	for tokenID, expiry := range p.entries {
		if expiry > unixSeconds && other.entries[tokenID] < expiry {
			return true
		}
	}
	return false
}

// mergePage adds the entries and references of other, even beyond maxPageEntryCount.
func (p page) mergePage(other page) {
	for tokenID, expiry := range other.entries {
		p.entries[tokenID] = max(p.entries[tokenID], expiry)
	}
	for name, version := range other.references {
		p.references[name] = max(p.references[name], version)
	}
}

// hasCapacity reports whether an entry fits once those that expired before cutoff are pruned.
func (p page) hasCapacity(cutoff int64) bool {
	return len(p.entries) < maxPageEntryCount || p.minExpiry < cutoff
}

// addEntry returns false if the page is full.
func (p page) addEntry(token Token) bool {
	expiry, isPresent := p.entries[token.ID]
	if !isPresent && len(p.entries) >= maxPageEntryCount {
		return false
	}
	p.entries[token.ID] = max(expiry, token.ExpiresAt.Unix())
	return true
}
