package revocation

import (
	"maps"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/clock"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/protocol"
)

const (
	// expiryMargin keeps an entry past its token's expiry, for nodes whose clocks are behind.
	expiryMargin = time.Hour
	// maxAttemptCount bounds the attempts to change a page that other nodes change too.
	maxAttemptCount = 10
	// updateInterval separates a busy node's updates, so that another node's read and swap fit between.
	updateInterval = 2 * retryDelay
)

// Token identifies a token to revoke.
type Token struct {
	// ID has 1 to auth.MaxTokenIDBytes bytes.
	ID        string
	ExpiresAt time.Time
	// KeyID names the signing key against whose limit the entry counts.
	KeyID string
}

type request struct {
	Token
	done func(error)
}

// Revoke adds a token to the list. After a nil error every node has the entry or a stale copy within
// freshnessTimeout. Calls that arrive during an update share the next one.
func (s *Service) Revoke(token Token, done func(error)) {
	s.requests = append(s.requests, request{token, done})
	if !s.isUpdating {
		s.isUpdating = true
		s.startUpdate()
	}
}

func (s *Service) startUpdate() {
	s.clock.ReadBounds(func(bounds clock.Bounds, err error) {
		u := &update{Service: s}
		if err == nil {
			u.cutoff = bounds.SteadyEarliest.Add(-expiryMargin).Unix()
		}
		u.takeBatch()
		u.writeEntries()
	})
}

// update adds a batch of requests with one KeyID to one page.
type update struct {
	*Service
	batch []request
	// cutoff is the Unix time before which entries are pruned, or 0 if too few clocks answered.
	cutoff int64
}

func (u *update) takeBatch() {
	waiting := u.requests
	u.requests = nil
	for _, request := range waiting {
		if request.KeyID == waiting[0].KeyID {
			u.batch = append(u.batch, request)
		} else {
			u.requests = append(u.requests, request)
		}
	}
}

// selectPage returns the first page with room, according to this node's copy.
func (u *update) selectPage(keyID string) (string, error) {
	if u.pages[rootName].hasCapacity(u.cutoff) {
		return rootName, nil
	}
	for index := range u.maxPagesPerKey {
		if name := formatPageName(keyID, index); u.pages[name].hasCapacity(u.cutoff) {
			return name, nil
		}
	}
	return "", protocol.Errorf(protocol.CodeBadRequest,
		"%d unexpired tokens of signing key %q are revoked, which is the limit for one key: activate a new key and remove that one, which invalidates all of its tokens",
		u.maxPagesPerKey*maxPageEntryCount, keyID)
}

func (u *update) writeEntries() {
	name, err := u.selectPage(u.batch[0].KeyID)
	if err != nil {
		u.completeRequests(len(u.batch), err)
		return
	}
	addedCount := len(u.batch)
	u.writePage(name, func(p page) {
		for addedCount = 0; addedCount < len(u.batch) && p.addEntry(u.batch[addedCount].Token); {
			addedCount++
		}
	}, func(err error) { u.completeRequests(addedCount, err) })
}

// writePage changes a page and, unless that is the root, the reference to it.
func (u *update) writePage(name string, edit func(page), done func(error)) {
	u.changePage(name, 1, edit, func(value lease.ClusterValue, err error) {
		if err != nil || name == rootName {
			done(err)
			return
		}
		u.writeReference(name, value, func(err error) { done(protocol.MarkOutcomeUnknown(err)) })
	})
}

// writeReference makes a chosen version of an overflow page part of the list.
func (u *update) writeReference(name string, value lease.ClusterValue, done func(error)) {
	u.changePage(rootName, 1, func(root page) {
		root.references[name] = max(root.references[name], value.Version)
	}, func(_ lease.ClusterValue, err error) {
		if err == nil {
			err = u.applyPage(name, value)
		}
		done(err)
	})
}

// changePage prunes and edits the latest version of a page, and applies the result once it is chosen.
func (u *update) changePage(name string, attempt int, edit func(page), done func(lease.ClusterValue, error)) {
	u.values.ReadValue(name, func(value lease.ClusterValue, err error) {
		readVersion := value.Version
		if err == nil {
			value, err = u.createSuccessor(name, value, edit)
		}
		if err != nil {
			done(value, err)
			return
		}
		// Even after a conflict, the value may have been chosen and replaced.
		finish := func(value lease.ClusterValue, err error) { done(value, protocol.MarkOutcomeUnknown(err)) }
		u.values.SwapValue(name, readVersion, value, func(err error) {
			switch {
			case err == nil:
				finish(value, u.applyPage(name, value))
			case attempt < maxAttemptCount: // Contention fails a swap in several ways. Without a quorum the read fails.
				u.env.AfterFunc(u.env.AddJitter(retryDelay), func() { u.changePage(name, attempt+1, edit, finish) })
			default:
				finish(value, err)
			}
		})
	})
}

func (u *update) createSuccessor(name string, value lease.ClusterValue, edit func(page)) (lease.ClusterValue, error) {
	p, err := decodePage(value)
	if err != nil {
		return value, err
	}
	// If this node knows more than value, either the register was lost, or it has changed and the swap fails.
	if knownVersion := u.getKnownVersion(name); knownVersion > p.version || u.showsLostRegister(u.pages[name], value) {
		p.mergePage(u.pages[name])
		p.version = max(p.version, knownVersion)
	}
	maps.DeleteFunc(p.entries, func(_ string, expiry int64) bool { return expiry < u.cutoff })
	maps.DeleteFunc(p.references, func(name string, version uint64) bool {
		return u.pages[name].version >= version && u.pages[name].maxExpiry < u.cutoff
	})
	edit(p)
	return p.encodeSuccessor()
}

// completeRequests completes the first count requests of the batch, and queues the rest again.
func (u *update) completeRequests(count int, err error) {
	if err == nil {
		for _, node := range u.env.Topology.Map().Nodes {
			u.NotifyNode(node.ID)
		}
	}
	if len(u.listOutdatedPages()) > 0 { // The root may have brought other nodes' references.
		u.refreshList()
	}
	u.requests = append(u.requests, u.batch[count:]...)
	u.isUpdating = len(u.requests) > 0
	if u.isUpdating {
		u.env.AfterFunc(updateInterval, u.startUpdate)
	}
	finish := func(err error) {
		for _, request := range u.batch[:count] {
			request.done(err)
		}
	}
	if err != nil {
		finish(err)
		return
	}
	u.confirmList(finish)
}
