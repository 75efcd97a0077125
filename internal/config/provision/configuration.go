package provision

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const (
	overridesDirectoryName = "overrides"

	sharedFileHeader = "# The shared file, from which `baton init` and `baton cluster add` build each node's baton.yaml.\n" +
		"# The keys that are commented out come from the topology, unless you set them. Keys in\n" +
		"# overrides/SITE.yaml or overrides/SITE/ID.yaml apply to one site or node.\n#\n"
	generatedHeaderFormat = "# Generated from the cluster directory's baton.yaml: edit that file. checksum=%08x\n"
)

// Configuration is the configuration of one node. Its relative paths are not resolved.
type Configuration struct {
	Node topology.NodeID
	// Generated results from the topology, the shared file and the overrides.
	Generated config.Node
	// Edited is the content of a baton.yaml that is not as it was generated, and is therefore kept.
	Edited *config.Node
}

// GetEffective returns what the node's baton.yaml holds after WriteCluster.
func (c Configuration) GetEffective() config.Node { return *cmp.Or(c.Edited, &c.Generated) }

// CreateSharedFile writes the commented defaults to the shared file, unless it exists.
func CreateSharedFile(directory string) error {
	path, settings := filepath.Join(directory, config.NodeFileName), config.DefaultNode().GetSettings()
	if !isMissing(path) {
		return nil
	}
	for _, key := range []string{"data_directory", "peer.listen", "client.listen", "client.plain_http"} {
		delete(settings, key)
	}
	return WriteFile(path, []byte(sharedFileHeader+settings.EncodeFile()))
}

// LoadConfigurations returns the validated configuration of each node. It writes nothing.
func LoadConfigurations(directory string, layout *config.Topology) (configurations []Configuration, err error) {
	_, _, err = CompareInitialMap(directory, layout)
	if err != nil {
		return nil, err
	}
	for _, node := range layout.ListNodes() {
		generated, generatedErr := generateConfiguration(directory, node)
		edited, editedErr := loadEditedFile(filepath.Join(GetNodeDirectory(directory, node.ID), config.NodeFileName))
		err := cmp.Or(generatedErr, editedErr)
		if err != nil {
			return nil, err
		}
		configurations = append(configurations, Configuration{node.ID, generated, edited})
	}
	return configurations, nil
}

// CheckOverrideNames refuses an override file that applies to no node, as after a typing error.
// The files of a node that has left the topology may stay while its directory does.
func CheckOverrideNames(directory string, layout *config.Topology) error {
	root, isUsed := filepath.Join(directory, overridesDirectoryName), map[string]bool{}
	if isMissing(root) {
		return nil
	}
	for _, node := range layout.ListNodes() {
		for _, path := range listSourcePaths(directory, node) {
			isUsed[path] = true
		}
	}
	hasNodeDirectory := func(path string) bool {
		name, isYAML := strings.CutSuffix(strings.TrimPrefix(path, root), ".yaml")
		return isYAML && !isMissing(GetNodeDirectory(directory, topology.NodeID(name)))
	}
	return filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if extension := strings.ToLower(filepath.Ext(path)); (extension == ".yaml" || extension == ".yml") && !isUsed[path] && !hasNodeDirectory(path) {
			return fmt.Errorf("%s applies to no node of the topology, expected %s/SITE.yaml or %[2]s/SITE/ID.yaml", path, root)
		}
		return err
	})
}

// listSourcePaths returns the optional files that configure node, by ascending precedence.
func listSourcePaths(directory string, node topology.Node) []string {
	overrides := filepath.Join(directory, overridesDirectoryName)
	return []string{filepath.Join(directory, config.NodeFileName), filepath.Join(overrides, node.Site+".yaml"), filepath.Join(overrides, string(node.ID)+".yaml")}
}

// partialNode is one of several files, which need not be valid by itself.
type partialNode config.Node

func (*partialNode) Validate() error { return nil }

func generateConfiguration(directory string, node topology.Node) (config.Node, error) {
	settings := config.DefaultNode()
	clientURL, err := url.Parse(node.ClientURL)
	if err != nil {
		return settings, err
	}
	if !config.IsLoopback(node.PeerAddress) { // Nodes on one machine need distinct directories.
		settings.DataDirectory = config.ServiceDataDirectory
	}
	settings.Peer.Listen = GetListenAddress(node.PeerAddress)
	settings.Client.Listen = GetListenAddress(net.JoinHostPort(clientURL.Hostname(), cmp.Or(clientURL.Port(), "443")))
	settings.Client.PlainHTTP = clientURL.Scheme == "http"
	var loadedPaths []string
	for _, path := range listSourcePaths(directory, node) {
		info, err := os.Lstat(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err == nil && info.Size() == 0 { // A failed export must not reset every node.
			return settings, fmt.Errorf("%s is empty: restore it, or delete it to use the defaults", path)
		}
		err = config.LoadFile(path, (*partialNode)(&settings))
		if err != nil {
			return settings, err
		}
		loadedPaths = append(loadedPaths, path)
	}
	err = settings.Validate()
	if err != nil {
		return settings, fmt.Errorf("node %s, configured by %q: %w", node.ID, loadedPaths, err)
	}
	return settings, nil
}

// loadEditedFile returns nil if the file at path is missing, or is as it was generated.
func loadEditedFile(path string) (*config.Node, error) {
	data, err := os.ReadFile(path)
	if _, body, _ := strings.Cut(string(data), "\n"); errors.Is(err, fs.ErrNotExist) || string(data) == addGeneratedHeader(body) {
		return nil, nil
	}
	settings := config.DefaultNode()
	return &settings, config.LoadFile(path, &settings)
}

func addGeneratedHeader(body string) string {
	return fmt.Sprintf(generatedHeaderFormat, crc32.ChecksumIEEE([]byte(body))) + body
}
