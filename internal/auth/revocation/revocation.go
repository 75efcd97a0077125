// Package revocation keeps the list of revoked access tokens on every node. It does no I/O.
//
// The list is one cluster-wide value of the lease layer. Each node stores a copy, so verifying a
// token needs no lookup, and a node that restarts without a quorum keeps what it knew.
//
// Invariants:
//   - A node's copy is a chosen version, and its version never decreases within a boot.
//   - The disk may be old or empty, so the copy is stale until this boot has read from a quorum.
//   - An entry leaves the list only after its token has expired.
package revocation

import (
	"fmt"
	"maps"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/protocol"
)

const (
	// valueName names the cluster-wide value, a CBOR auth.Revocations, and the key of the local copy.
	valueName = "revocations.v1"
	// MaxCount keeps the value, which travels on the control lane, near 64 KB at 32 bytes an entry.
	MaxCount = 2000
	// expiryMargin keeps an entry past its token's expiry, for nodes whose clocks are behind.
	expiryMargin = time.Hour
	// pollInterval bounds the delay when a notice is lost, or its sender crashed first.
	pollInterval = 30 * time.Second
	retryDelay   = 250 * time.Millisecond
	// maxAttemptCount bounds how often Revoke retries after a concurrent revocation.
	maxAttemptCount = 10
)

var revokedTokensGauge = &env.Metric{Name: "baton_revoked_tokens", Help: "Entries in this node's copy of the revocation list."}

// Values is the part of the lease layer that stores cluster-wide values.
type Values interface {
	ReadValue(name string, done func(lease.ClusterValue, error))
	SwapValue(name string, next lease.ClusterValue, done func(error))
}

// Verifier is the part of *auth.Keyring that receives the list.
type Verifier interface {
	SetRevocations(revocations auth.Revocations)
	SetStale(isStale bool)
}

// notice tells a node that Version is chosen.
type notice struct {
	Version uint64 `cbor:"1,keyasint"`
}

func (*notice) Route() env.Route { return env.Route{Kind: 190, Lane: env.LaneControl} }

// Service is the revocation state machine of one node.
type Service struct {
	env      *env.Env
	values   Values
	store    env.RegisterStore
	verifier Verifier

	version        uint64
	noticedVersion uint64
	isRefreshing   bool
	hasTriedRead   bool
}

// NewService passes the stored list, and then each later one, to verifier.
func NewService(environment *env.Env, values Values, store env.RegisterStore, verifier Verifier) (*Service, error) {
	s := &Service{env: environment, values: values, store: store, verifier: verifier}
	verifier.SetStale(true)
	var stored lease.ClusterValue
	data, err := store.Get(valueName)
	if data != nil {
		err = cbor.Unmarshal(data, &stored)
	}
	if err != nil {
		return nil, fmt.Errorf("load the revocation list: %w", err)
	}
	environment.Metrics.Set(revokedTokensGauge, 0)
	env.Handle(environment.Router, s.handleNotice)
	environment.RunPeriodically(pollInterval, s.refreshList)
	s.refreshList()
	return s, s.adoptValue(stored)
}

// HasTriedRead reports whether this boot's first read of the list has succeeded or timed out.
func (s *Service) HasTriedRead() bool { return s.hasTriedRead }

// NotifyNode tells node the version of this node's copy. Call it when node becomes reachable.
func (s *Service) NotifyNode(node topology.NodeID) {
	if s.version > 0 {
		s.env.Router.Send(node, &notice{Version: s.version})
	}
}

// Revoke adds a token to the list. After a nil error the entry is on a quorum.
func (s *Service) Revoke(tokenID string, expiresAt time.Time, done func(error)) {
	attemptCount := 0
	var runAttempt func()
	runAttempt = func() {
		attemptCount++
		s.swapList(tokenID, expiresAt, func(err error) {
			if protocol.GetCode(err) == protocol.CodeConflict && attemptCount < maxAttemptCount {
				s.env.AfterFunc(s.env.AddJitter(retryDelay), runAttempt)
			} else {
				done(err)
			}
		})
	}
	runAttempt()
}

func (s *Service) swapList(tokenID string, expiresAt time.Time, done func(error)) {
	s.values.ReadValue(valueName, func(value lease.ClusterValue, err error) {
		if err == nil {
			value, err = addEntry(value, tokenID, expiresAt, s.env.WallTime())
		}
		if err != nil {
			done(err)
			return
		}
		s.values.SwapValue(valueName, value, func(err error) {
			if err == nil {
				err = s.adoptValue(value)
				for _, node := range s.env.Topology.Map().Nodes {
					s.NotifyNode(node.ID)
				}
			}
			done(err)
		})
	})
}

func (s *Service) handleNotice(_ env.Sender, message *notice) {
	if message.Version > s.version {
		s.noticedVersion = max(s.noticedVersion, message.Version)
		s.refreshList()
	}
}

func (s *Service) refreshList() {
	if !s.isRefreshing {
		s.isRefreshing = true
		s.readUntilCurrent()
	}
}

func (s *Service) readUntilCurrent() {
	s.values.ReadValue(valueName, func(value lease.ClusterValue, err error) {
		if err == nil {
			err = s.adoptValue(value)
		}
		if err == nil {
			s.verifier.SetStale(false)
		}
		s.hasTriedRead = true
		if s.isRefreshing = err != nil || s.version < s.noticedVersion; s.isRefreshing {
			s.env.AfterFunc(s.env.AddJitter(retryDelay), s.readUntilCurrent)
		}
	})
}

func (s *Service) adoptValue(value lease.ClusterValue) error {
	if value.Version <= s.version {
		return nil
	}
	list, err := decodeList(value)
	if err != nil {
		return err
	}
	encoded, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	// A failed write costs only the copy: the next boot reads the list from a quorum.
	s.store.Write([]env.KeyValue{{Key: valueName, Value: encoded}}, func(error) {})
	s.version = value.Version
	s.env.Metrics.Set(revokedTokensGauge, float64(len(list)))
	s.verifier.SetRevocations(list)
	return nil
}

// addEntry returns the next version of value, with the token and without expired entries.
func addEntry(value lease.ClusterValue, tokenID string, expiresAt, now time.Time) (lease.ClusterValue, error) {
	list, err := decodeList(value)
	if err != nil {
		return value, err
	}
	maps.DeleteFunc(list, func(_ string, expiry int64) bool { return expiry < now.Add(-expiryMargin).Unix() })
	list[tokenID] = max(list[tokenID], expiresAt.Unix())
	if len(list) > MaxCount {
		return value, protocol.Errorf(protocol.CodeBadRequest, "%d unexpired tokens are revoked, which is the limit: rotate the signing key instead", MaxCount)
	}
	data, err := cbor.Marshal(list)
	return lease.ClusterValue{Version: value.Version + 1, Data: data}, err
}

func decodeList(value lease.ClusterValue) (auth.Revocations, error) {
	list := auth.Revocations{}
	if value.Version == 0 {
		return list, nil
	}
	if err := cbor.Unmarshal(value.Data, &list); err != nil {
		return nil, fmt.Errorf("decode version %d of the revocation list: %w", value.Version, err)
	}
	return list, nil
}
