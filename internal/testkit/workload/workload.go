// Package workload parses benchmark workload files and expands them into plans.
// docs/workloads.md describes the format.
//
// A Plan is a pure function of the file, so processes on different machines agree on every
// client, drop and fault without communication.
package workload

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/synthetic"
)

// drainTimeout is how long clients may continue after the encoders stop.
const drainTimeout = 20 * time.Second

// Workload is a validated workload file with its defaults filled in.
type Workload struct {
	Seed         int64              `yaml:"seed"`
	Duration     Seconds            `yaml:"duration_s"`
	Sites        []Site             `yaml:"sites"`
	RoundTrips   []RoundTrip        `yaml:"rtt_ms"`
	DNSTTL       Seconds            `yaml:"dns_ttl_s"`
	Broadcasters []BroadcasterGroup `yaml:"broadcasters"`
	Readers      []ReaderGroup      `yaml:"readers"`
	Faults       []Fault            `yaml:"faults"`
	RandomFaults RandomFaults       `yaml:"random_faults"`
	// SiteLossAudit repeats the audit once per site, without that site.
	SiteLossAudit bool `yaml:"site_loss_audit"`
	// Retention, if not 0, is the age at which nodes may delete data.
	Retention Seconds `yaml:"retention_s"`
	// Archive makes the nodes upload sealed segments to an S3 server that the run starts.
	Archive bool    `yaml:"archive"`
	Packets Packets `yaml:"packets"`
}

// GetDrainEnd returns the time at which unfinished clients are stopped.
func (w *Workload) GetDrainEnd() time.Duration { return w.Duration.Duration + drainTimeout }

// Site is one city.
type Site struct {
	Name      string `yaml:"name"`
	Region    string `yaml:"region"`
	NodeCount int    `yaml:"node_count"`
}

// RoundTrip sets the round trip between the nodes of two selectors.
type RoundTrip struct {
	From, To Selector
	Time     Milliseconds
}

// ClientGroup holds the fields that broadcaster and reader groups share.
type ClientGroup struct {
	Name        string             `yaml:"name"`
	Count       int                `yaml:"count"`
	SiteWeights map[string]float64 `yaml:"site_weights"`
	Start       Range              `yaml:"start_s"`
	// Interface is the only access link, unless Interfaces lists them.
	Interface  `yaml:",inline"`
	Interfaces []Interface `yaml:"interfaces"`
}

// DropMode says what a dropped link does with traffic.
type DropMode string

// The values of drop_mode.
const (
	DropReset      DropMode = "reset"
	DropBlackhole  DropMode = "blackhole"
	DropDelay      DropMode = "delay"
	DropNewAddress DropMode = "new_address"
)

// LateDeliveryDelay is the time from the end of a drop in delay mode until the bytes of the old
// connection reach its node.
const LateDeliveryDelay = 5 * time.Second

// ReconnectPolicy says which nodes the resolver lists first on a reconnect.
type ReconnectPolicy string

// The values of reconnect_to.
const (
	ReconnectNearest     ReconnectPolicy = "nearest"
	ReconnectSameNode    ReconnectPolicy = "same_node"
	ReconnectOtherSite   ReconnectPolicy = "other_site"
	ReconnectOtherRegion ReconnectPolicy = "other_region"
	ReconnectAny         ReconnectPolicy = "any"
)

// BroadcasterGroup describes broadcasters with the same parameters.
type BroadcasterGroup struct {
	ClientGroup    `yaml:",inline"`
	BitrateKbps    float64         `yaml:"bitrate_kbps"`
	ChunkInterval  Milliseconds    `yaml:"chunk_interval_ms"`
	KeyframeRatio  float64         `yaml:"keyframe_ratio"`
	StreamDuration Range           `yaml:"stream_duration_s"`
	DropInterval   Seconds         `yaml:"drop_interval_s"`
	DropDuration   Range           `yaml:"drop_duration_s"`
	DropMode       DropMode        `yaml:"drop_mode"`
	ReconnectTo    ReconnectPolicy `yaml:"reconnect_to"`
	// Transport is a client.Transport.
	Transport string `yaml:"transport"`
}

// GetProfile returns the profile of the group's encoders.
func (g BroadcasterGroup) GetProfile() synthetic.Profile {
	return synthetic.Profile{BitsPerSecond: g.BitrateKbps * 1000, ChunkInterval: g.ChunkInterval.Duration, KeyframeRatio: g.KeyframeRatio}
}

// StartPosition says at which offset a reader starts.
type StartPosition string

// The values of start_position.
const (
	StartLive      StartPosition = "live"
	StartBeginning StartPosition = "beginning"
)

// ReaderGroup describes readers with the same parameters.
type ReaderGroup struct {
	ClientGroup   `yaml:",inline"`
	ZipfExponent  float64       `yaml:"zipf_exponent"`
	StartPosition StartPosition `yaml:"start_position"`
}

// FaultType names a kind of fault.
type FaultType string

// The values of a fault's type.
const (
	FaultKill       FaultType = "kill"
	FaultTerminate  FaultType = "terminate"
	FaultPause      FaultType = "pause"
	FaultPartition  FaultType = "partition"
	FaultSlowDisk   FaultType = "slow_disk"
	FaultSharedDisk FaultType = "shared_disk"
	FaultSlowCPU    FaultType = "slow_cpu"
	FaultSlowLink   FaultType = "slow_link"
	FaultDisconnect FaultType = "disconnect"
	FaultAdd        FaultType = "add"
	FaultRemove     FaultType = "remove"
)

// Disk says which data directory a node restarts with.
type Disk string

// The values of disk.
const (
	DiskSame  Disk = "same"
	DiskEmpty Disk = "empty"
	DiskOld   Disk = "old"
)

// The values of peer that do not name nodes.
const (
	peerNodes   Selector = "nodes"
	peerClients Selector = "clients"
	peerAll     Selector = "all"
)

// Fault is one entry of the fault list.
type Fault struct {
	At          Seconds      `yaml:"at_s"`
	Target      Selector     `yaml:"target"`
	Duration    Seconds      `yaml:"duration_s"`
	Spread      Seconds      `yaml:"spread_s"`
	Type        FaultType    `yaml:"type"`
	Peer        Selector     `yaml:"peer"`
	OneWay      bool         `yaml:"one_way"`
	Disk        Disk         `yaml:"disk"`
	DiskLatency Milliseconds `yaml:"disk_latency_ms"`
	// BandwidthKbps limits a slow disk or link; 0 means no limit.
	BandwidthKbps float64 `yaml:"bandwidth_kbps"`
	// SlowdownFactor divides the time for which a node with a slow CPU runs.
	SlowdownFactor float64 `yaml:"slowdown_factor"`
}

var (
	defaultClientGroup = ClientGroup{Count: 1, Start: Range{0, 5 * time.Second}}
	defaultFault       = Fault{Duration: Seconds{Forever}, Type: FaultKill, Peer: peerNodes, Disk: DiskSame, DiskLatency: Milliseconds{200 * time.Millisecond}}
)

// Parse decodes and validates the text of a workload file.
func Parse(text []byte) (*Workload, error) { return ParseWithPackets(text, false) }

// ParseWithPackets is like Parse, with hasPackets as the default of packets.enabled.
func ParseWithPackets(text []byte, hasPackets bool) (*Workload, error) {
	workload := &Workload{
		Seed:         1,
		Packets:      defaultPackets,
		Duration:     Seconds{time.Minute},
		DNSTTL:       Seconds{5 * time.Second},
		RandomFaults: RandomFaults{Duration: Range{time.Second, 5 * time.Second}, Gap: Range{time.Second, 3 * time.Second}},
	}
	workload.Packets.IsEnabled = hasPackets
	err := config.Decode(text, workload)
	if err != nil {
		return nil, err
	}
	return workload, nil
}

func (w *Workload) fillNames() {
	if len(w.Sites) == 0 {
		w.Sites = []Site{{Name: "a", NodeCount: 1}, {Name: "b", NodeCount: 1}, {Name: "c", NodeCount: 1}}
	}
	for index := range w.Sites {
		site := &w.Sites[index]
		site.Name = cmp.Or(site.Name, fmt.Sprintf("site%d", index))
		site.Region = cmp.Or(site.Region, site.Name)
	}
	for index := range w.Faults {
		w.Faults[index].Target = cmp.Or(w.Faults[index].Target, Selector(w.Sites[0].Name+"/1"))
	}
}

// UnmarshalYAML fills in defaults. Unlike yaml.Node.Decode, the callback rejects unknown fields.
func (s *Site) UnmarshalYAML(decode func(any) error) error {
	type site Site
	*s = Site{NodeCount: 1}
	return decode((*site)(s))
}

// UnmarshalYAML fills in defaults.
func (g *BroadcasterGroup) UnmarshalYAML(decode func(any) error) error {
	type broadcasters BroadcasterGroup
	*g = BroadcasterGroup{
		ClientGroup:    defaultClientGroup,
		BitrateKbps:    6000,
		ChunkInterval:  Milliseconds{synthetic.DefaultChunkInterval},
		KeyframeRatio:  1,
		StreamDuration: Range{Forever, Forever},
		DropDuration:   Range{time.Second, time.Second},
		DropMode:       DropReset,
		ReconnectTo:    ReconnectNearest,
		Transport:      "auto",
	}
	return decode((*broadcasters)(g))
}

// UnmarshalYAML fills in defaults.
func (g *ReaderGroup) UnmarshalYAML(decode func(any) error) error {
	type readers ReaderGroup
	*g = ReaderGroup{ClientGroup: defaultClientGroup, ZipfExponent: 1, StartPosition: StartLive}
	return decode((*readers)(g))
}

// UnmarshalYAML fills in defaults.
func (f *Fault) UnmarshalYAML(decode func(any) error) error {
	type fault Fault
	*f = defaultFault
	return decode((*fault)(f))
}

// UnmarshalYAML decodes [selector, selector, ms].
func (r *RoundTrip) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.SequenceNode || len(node.Content) != 3 {
		return fmt.Errorf("line %d: an rtt_ms entry must be [selector, selector, ms]", node.Line)
	}
	return errors.Join(node.Content[0].Decode(&r.From), node.Content[1].Decode(&r.To), node.Content[2].Decode(&r.Time))
}
