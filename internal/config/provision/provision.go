// Package provision creates a cluster directory: the cluster's secrets and initial map, and under
// nodes/SITE/ID everything that one machine needs.
//
// Invariants:
//   - An existing CA, signing key file, initial map, cluster ID or edited configuration is never replaced.
//   - Bootstrap files are written only with a new initial map.
//   - If the configuration of any node is invalid, nothing is written.
//   - The CA's private key is in no node's directory.
package provision

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const caKeyFileName = "ca.key"

// GetNodeDirectory returns the directory of node within a cluster directory.
func GetNodeDirectory(directory string, node topology.NodeID) string {
	return filepath.Join(directory, "nodes", string(node))
}

// WriteCluster creates whatever the cluster directory lacks. Every node of the topology, which
// must be valid, gets a new certificate and current copies of the shared files.
func WriteCluster(directory string, layout *config.Topology) error {
	configurations, err := LoadConfigurations(directory, layout)
	if err != nil {
		return err
	}
	if initialMapPath := filepath.Join(directory, config.InitialMapFileName); isMissing(initialMapPath) {
		// The map is written last, so a secret that is missing later is an error and not replaced.
		err := errors.Join(CreateSecrets(directory), createClusterID(directory, generateClusterID), WriteBootstrapFiles(directory, layout))
		if err != nil {
			return err
		}
		initial := config.NewTopology(layout.ListNodes())
		initial.MinRelease = topology.CurrentRelease
		err = WriteYAML(initialMapPath, initial)
		if err != nil {
			return err
		}
	}
	createErr := errors.Join(createWebhookSecret(directory), createClusterID(directory, deriveClusterID))
	if createErr != nil {
		return createErr
	}
	files := map[string][]byte{}
	for _, name := range []string{config.CAFileName, caKeyFileName, config.SigningKeysFileName, config.WebhookSecretsFileName, config.InitialMapFileName, config.ClusterIDFileName} {
		files[name], err = config.ReadTextFile(filepath.Join(directory, name))
		if err != nil {
			return err
		}
	}
	_, err = auth.ParseAuthorities(files[config.CAFileName])
	if err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(directory, config.CAFileName), err)
	}
	for index, node := range layout.ListNodes() {
		err := writeNode(GetNodeDirectory(directory, node.ID), node, configurations[index], layout.ClientHostnames, files)
		if err != nil {
			return fmt.Errorf("write the files of node %s: %w", node.ID, err)
		}
	}
	return nil
}

// CreateSecrets creates the CA and the signing keys of a new cluster, unless they exist.
func CreateSecrets(directory string) error {
	caPath, caKeyPath := filepath.Join(directory, config.CAFileName), filepath.Join(directory, caKeyFileName)
	if isMissing(caPath) && isMissing(caKeyPath) {
		authority, err := auth.GenerateAuthority()
		if err != nil {
			return err
		}
		err = errors.Join(replaceFile(caKeyPath, authority.Key, os.O_SYNC), replaceFile(caPath, authority.Certificate, os.O_SYNC))
		if err != nil {
			return err
		}
	}
	if keysPath := filepath.Join(directory, config.SigningKeysFileName); isMissing(keysPath) {
		return WriteYAML(keysPath, auth.GenerateKeys())
	}
	return nil
}

func writeNode(nodeDirectory string, node topology.Node, configuration Configuration, clientHostnames []string, clusterFiles map[string][]byte) error {
	clientURL, err := url.Parse(node.ClientURL)
	if err != nil {
		return err
	}
	authority := auth.KeyPair{Certificate: clusterFiles[config.CAFileName], Key: clusterFiles[caKeyFileName]}
	pair, err := auth.IssueCertificate(authority, node.ID, append([]string{clientURL.Hostname()}, clientHostnames...))
	if err != nil {
		return err
	}
	files := map[string][]byte{config.CertificateFileName: pair.Certificate, config.KeyFileName: pair.Key}
	for _, name := range []string{config.CAFileName, config.SigningKeysFileName, config.WebhookSecretsFileName, config.InitialMapFileName, config.ClusterIDFileName} {
		files[name] = clusterFiles[name]
	}
	if configuration.Edited == nil {
		files[config.NodeFileName] = []byte(addGeneratedHeader(configuration.Generated.GetSettings().EncodeFile()))
	}
	for name, data := range files {
		err := WriteFile(filepath.Join(nodeDirectory, name), data)
		if err != nil {
			return err
		}
	}
	return nil
}

// GetListenAddress drops the host, which may be that of a NAT gateway, unless it is loopback.
func GetListenAddress(advertisedAddress string) string {
	if config.IsLoopback(advertisedAddress) {
		return advertisedAddress
	}
	_, port, _ := net.SplitHostPort(advertisedAddress)
	return ":" + port
}
