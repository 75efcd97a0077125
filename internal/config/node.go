package config

import (
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strconv"
	"time"

	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/media/srt"
	"github.com/covey-live/baton/internal/serverkit/connlimit"
)

// Names of the files in a node's directory.
const (
	NodeFileName        = "baton.yaml"
	InitialMapFileName  = "initial-map.yaml"
	SigningKeysFileName = "signing-keys.yaml"
	CAFileName          = "ca.crt"
	CertificateFileName = "node.crt"
	KeyFileName         = "node.key"
)

const (
	defaultPeerPort   = "7000"
	defaultClientPort = "7443"
)

// DefaultNodeFile is the commented configuration file. It documents the fields of Node.
//
//go:embed baton.yaml
var DefaultNodeFile string

// ServiceDataDirectory is the StateDirectory of deploy/baton.service.
const ServiceDataDirectory = "/var/lib/baton"

// Node is the configuration of one node.
type Node struct {
	DataDirectory   string        `yaml:"data_directory"`
	InitialMapFile  string        `yaml:"initial_map_file"`
	SigningKeysFile string        `yaml:"signing_keys_file"`
	LogLevel        slog.Level    `yaml:"log_level"`
	MaxCPUCount     int           `yaml:"max_cpu_count"`
	MaxStreams      int           `yaml:"max_streams"`
	MaxConnections  int           `yaml:"max_connections"`
	DrainTimeout    time.Duration `yaml:"drain_timeout"`
	CommitInterval  time.Duration `yaml:"commit_interval"`
	Storage         Storage       `yaml:"storage"`
	Repair          Repair        `yaml:"repair"`
	Retention       Retention     `yaml:"retention"`
	Archive         Archive       `yaml:"archive"`
	Broadcasts      Broadcasts    `yaml:"broadcasts"`
	Webhook         Webhook       `yaml:"webhook"`
	Peer            Peer          `yaml:"peer"`
	Client          Client        `yaml:"client"`
	Metrics         Metrics       `yaml:"metrics"`
	Direct          Direct        `yaml:"direct"`
	LoadBalancers   LoadBalancers `yaml:"load_balancers"`
	Debug           Debug         `yaml:"debug"`
}

// Storage configures segments and their files.
type Storage struct {
	MaxSegmentSize ByteSize      `yaml:"max_segment_size"`
	MaxSegmentAge  time.Duration `yaml:"max_segment_age"`
	BufferedIO     bool          `yaml:"buffered_io"`
}

// Peer configures connections between nodes.
type Peer struct {
	Listen          string `yaml:"listen"`
	CAFile          string `yaml:"ca_file"`
	CertificateFile string `yaml:"certificate_file"`
	KeyFile         string `yaml:"key_file"`
}

// Client configures the HTTP API.
type Client struct {
	Listen          string `yaml:"listen"`
	CertificateFile string `yaml:"certificate_file"`
	KeyFile         string `yaml:"key_file"`
	PlainHTTP       bool   `yaml:"plain_http"`
	// CredentialOrigins have the form of an Origin header.
	CredentialOrigins []string `yaml:"credential_origins"`
}

// Metrics configures a separate listener for /metrics. With an empty address, Client serves it, with a token.
type Metrics struct {
	Listen    string `yaml:"listen"`
	PlainHTTP bool   `yaml:"plain_http"`
}

// Direct configures RTMP and SRT ingest. An empty address disables its listener.
type Direct struct {
	RTMPSListen   string `yaml:"rtmps_listen"`
	RTMPListen    string `yaml:"rtmp_listen"`
	SRTListen     string `yaml:"srt_listen"`
	SRTPassphrase string `yaml:"srt_passphrase"`
}

// Debug configures profiling and fault injection.
type Debug struct {
	Listen         string `yaml:"listen"`
	ConditionsFile string `yaml:"conditions_file"`
}

// DefaultNode returns the configuration of an empty file.
func DefaultNode() Node {
	segmentLimits := ingest.DefaultOptions()
	return Node{
		DataDirectory:   "data",
		InitialMapFile:  InitialMapFileName,
		SigningKeysFile: SigningKeysFileName,
		LogLevel:        slog.LevelInfo,
		MaxStreams:      flow.DefaultMaxStreams,
		MaxConnections:  connlimit.DefaultMaxConnections,
		DrainTimeout:    15 * time.Second,
		CommitInterval:  10 * time.Millisecond,
		Storage:         Storage{MaxSegmentSize: ByteSize(segmentLimits.MaxSegmentBytes), MaxSegmentAge: segmentLimits.MaxSegmentAge},
		Repair:          getDefaultRepair(),
		Broadcasts:      getDefaultBroadcasts(),
		Webhook:         Webhook{SecretsFile: WebhookSecretsFileName},
		Peer:            Peer{Listen: ":" + defaultPeerPort, CAFile: CAFileName, CertificateFile: CertificateFileName, KeyFile: KeyFileName},
		Client:          Client{Listen: ":" + defaultClientPort, CertificateFile: CertificateFileName, KeyFile: KeyFileName},
	}
}

// LoadNode reads the configuration file at path, and resolves its relative paths.
func LoadNode(path string) (Node, error) {
	node := DefaultNode()
	err := LoadFile(path, &node)
	if err != nil {
		return Node{}, err
	}
	for _, setting := range node.listPaths() {
		if *setting.path != "" && !filepath.IsAbs(*setting.path) {
			*setting.path = filepath.Join(filepath.Dir(path), *setting.path)
		}
	}
	return node, nil
}

type pathSetting struct {
	key        string
	path       *string
	isRequired bool
}

func (n *Node) listPaths() []pathSetting {
	return []pathSetting{
		{"data_directory", &n.DataDirectory, true},
		{"initial_map_file", &n.InitialMapFile, true},
		{"signing_keys_file", &n.SigningKeysFile, true},
		{"archive.credentials_file", &n.Archive.CredentialsFile, false},
		{"webhook.secrets_file", &n.Webhook.SecretsFile, n.Webhook.URL != ""},
		{"peer.ca_file", &n.Peer.CAFile, true},
		{"peer.certificate_file", &n.Peer.CertificateFile, true},
		{"peer.key_file", &n.Peer.KeyFile, true},
		{"client.certificate_file", &n.Client.CertificateFile, true},
		{"client.key_file", &n.Client.KeyFile, true},
		{"debug.conditions_file", &n.Debug.ConditionsFile, false},
	}
}

// Validate returns an error for each bad value.
func (n *Node) Validate() error {
	errs := []error{
		validateRange("max_cpu_count", n.MaxCPUCount, 0, 1024),
		validateRange("max_streams", n.MaxStreams, 1, 1_000_000),
		validateRange("max_connections", n.MaxConnections, 1, 20_000_000),
		validateRange("drain_timeout", n.DrainTimeout, 0, time.Hour),
		validateRange("commit_interval", n.CommitInterval, 0, 100*time.Millisecond),
		validateRange("storage.max_segment_size", n.Storage.MaxSegmentSize, 64<<10, 4<<30),
		validateRange("storage.max_segment_age", n.Storage.MaxSegmentAge, time.Second, 24*time.Hour),
		n.Repair.validate(),
		n.Retention.validate(),
		n.Archive.validate(),
		n.validateListeners(),
		n.Broadcasts.Validate(),
		n.Webhook.Validate(),
		n.LoadBalancers.validate(),
		validateOrigins("client.credential_origins", n.Client.CredentialOrigins),
		validateAddress("peer.listen", n.Peer.Listen),
		validateAddress("client.listen", n.Client.Listen),
		validateOptionalAddress("metrics.listen", n.Metrics.Listen),
		validateOptionalAddress("direct.rtmps_listen", n.Direct.RTMPSListen),
		validateOptionalAddress("direct.rtmp_listen", n.Direct.RTMPListen),
		validateOptionalAddress("direct.srt_listen", n.Direct.SRTListen),
	}
	for _, setting := range n.listPaths() {
		if setting.isRequired && *setting.path == "" {
			errs = append(errs, fmt.Errorf("%s is empty, expected a path", setting.key))
		}
	}
	err := srt.ValidatePassphrase(n.Direct.SRTPassphrase)
	if err != nil {
		errs = append(errs, fmt.Errorf("direct.srt_passphrase: %w", err))
	}
	if n.Client.PlainHTTP && !IsLoopback(n.Client.Listen) {
		errs = append(errs, fmt.Errorf("client.plain_http requires a loopback address, but client.listen is %q", n.Client.Listen))
	}
	if n.Debug != (Debug{}) && !IsLoopback(n.Debug.Listen) {
		errs = append(errs, fmt.Errorf("debug.listen is %q, expected a loopback address such as 127.0.0.1:6060", n.Debug.Listen))
	}
	return errors.Join(errs...)
}

// IsLoopback reports whether address is a HOST:PORT that only this machine can reach.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func validateRange[T ~int | ~int64](key string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %v, expected %v to %v", key, value, minimum, maximum)
	}
	return nil
}

func validateOptionalAddress(key, address string) error {
	if address == "" {
		return nil
	}
	return validateAddress(key, address)
}

func validateAddress(key, address string) error {
	_, port, _ := net.SplitHostPort(address)
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 {
		return fmt.Errorf("%s is %q, expected HOST:PORT with a port from 1 to 65535", key, address)
	}
	return nil
}
