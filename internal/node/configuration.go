package node

import (
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/node/archive"
	"github.com/covey-live/baton/internal/node/metrics"
)

var (
	invalidConfigurationGauge = &env.Metric{Name: "baton_configuration_invalid", Help: "1 if the last SIGHUP found a configuration with which the node would not start."}
	restartRequiredGauge      = &env.Metric{Name: "baton_configuration_restart_required", Help: "1 if the last SIGHUP found changed settings, which apply at the next start."}
)

// CheckConfiguration loads the file at path and the files that it names, as a start would. It
// writes nothing and uses no network, so the node may be running.
func CheckConfiguration(path string) (config.Node, error) {
	settings, err := config.LoadNode(path)
	if err != nil {
		return settings, err
	}
	var layout config.Topology
	loaded, credentialsErr := loadCredentials(settings, metrics.NewExporter(prometheus.NewRegistry()))
	err = errors.Join(credentialsErr, config.LoadFile(settings.InitialMapFile, &layout))
	if err != nil {
		return settings, err
	}
	if settings.Archive.Endpoint != "" {
		_, err := archive.OpenS3(archive.S3Config{Endpoint: settings.Archive.Endpoint, CredentialsFile: settings.Archive.CredentialsFile})
		if err != nil {
			return settings, fmt.Errorf("archive: %w", err)
		}
	}
	err = checkDirectoryAccess(settings.DataDirectory)
	if err != nil {
		return settings, fmt.Errorf("data_directory %s: %w", settings.DataDirectory, err)
	}
	_, err = checkClusterIdentity(settings)
	if err != nil {
		return settings, err
	}
	return settings, checkDataDirectory(settings.DataDirectory, loaded.nodeID, layout.BuildInitialMap())
}

// reportConfigurationChanges says what would happen at the next start. It applies no setting.
func (n *node) reportConfigurationChanges(path string) {
	var isInvalid, isRestartRequired float64
	configuration, err := CheckConfiguration(path)
	running, changed := n.settings.GetSettings(), configuration.GetSettings()
	if keys := running.ListDifferentKeys(changed); err != nil {
		isInvalid = 1
		n.logger.Error("the configuration is invalid, so the node would not start again", "error", err)
	} else if len(keys) > 0 {
		isRestartRequired = 1
		n.logger.Warn("changed settings need a restart", "running", running.FormatKeys(keys), "changed", changed.FormatKeys(keys))
	}
	n.metrics.Set(invalidConfigurationGauge, isInvalid)
	n.metrics.Set(restartRequiredGauge, isRestartRequired)
}
