package localcluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// Names of the files that WriteManifest creates in the cluster's directory.
const (
	ManifestFileName    = "dev.json"
	EnvironmentFileName = "env.sh"
)

// Manifest describes a running cluster to scripts.
type Manifest struct {
	Token         string         `json:"token"`
	WebhookSecret string         `json:"webhook_secret"`
	Nodes         []ManifestNode `json:"nodes"`
}

// ManifestNode describes one node of a Manifest.
type ManifestNode struct {
	Name          topology.NodeID `json:"name"`
	Site          string          `json:"site"`
	Region        string          `json:"region"`
	URL           string          `json:"url"`
	RTMPURL       string          `json:"rtmp_url"`
	SRTURL        string          `json:"srt_url"`
	DebugURL      string          `json:"debug_url"`
	PID           int             `json:"pid"`
	DataDirectory string          `json:"data_directory"`
	LogFile       string          `json:"log_file"`
	Command       []string        `json:"command"`
}

// WriteManifest atomically writes a shell file that points clients at the cluster, and then the
// manifest.
func (c *Cluster) WriteManifest() error {
	secret, err := c.ReadWebhookSecret()
	if err != nil {
		return err
	}
	environment := fmt.Appendf(nil, "export BATON_SERVER=%s\nexport BATON_TOKEN=%s\nexport BATON_WEBHOOK_SECRET=%s\n", strings.Join(ListURLs(c.Nodes...), ","), c.Token, secret)
	err = provision.WriteFile(filepath.Join(c.Directory, EnvironmentFileName), environment)
	if err != nil {
		return err
	}
	manifest := Manifest{Token: c.Token, WebhookSecret: secret}
	for _, node := range c.Nodes {
		manifest.Nodes = append(manifest.Nodes, ManifestNode{
			Name: node.ID, Site: node.Site, Region: node.Region,
			URL: node.URL, RTMPURL: node.RTMPURL, SRTURL: node.SRTURL, DebugURL: node.DebugURL,
			PID: node.GetPID(), DataDirectory: node.DataDirectory, LogFile: node.LogFile, Command: node.Command,
		})
	}
	data, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	return provision.WriteFile(filepath.Join(c.Directory, ManifestFileName), append(data, '\n'))
}

// ReadWebhookSecret returns the first of the secrets that sign events.
func (c *Cluster) ReadWebhookSecret() (string, error) {
	text, err := config.ReadTextFile(filepath.Join(c.Directory, config.WebhookSecretsFileName))
	return append(strings.Fields(string(text)), "")[0], err
}

// removeManifest keeps a script that waits for the manifest from reading a stopped cluster's.
func (c *Cluster) removeManifest() { os.Remove(filepath.Join(c.Directory, ManifestFileName)) }
