// Package prepare writes the files that each machine needs for a benchmark run on separate
// machines. It contacts none of them.
package prepare

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/workload"
)

const (
	tokenLifetime = 30 * 24 * time.Hour

	nodeScriptName   = "run-nodes.sh"
	nodeScriptHeader = `usage="usage: $0 DATA_DIRECTORY LOG_DIRECTORY"
data_directory=${1:?$usage} log_directory=${2:?$usage}
mkdir -p "$data_directory/nodes" "$log_directory"
cp -R "$host_directory/nodes" "$data_directory"
`
	loadScriptName   = "run-load.sh"
	loadScriptHeader = `usage="usage: $0 START_TIME OUTPUT_DIRECTORY [FLAG...]"
start_time=${1:?$usage} output_directory=${2:?$usage}
shift 2
mkdir -p "$output_directory"
`
	scriptFormat = `#!/bin/sh
set -eu
host_directory=$(dirname "$0") baton=${BATON:-baton} process_ids=
trap 'kill $process_ids; wait; exit' INT TERM
%s
%s
exit_code=0
for process_id in $process_ids; do wait "$process_id" || exit_code=$?; done
exit "$exit_code"
`
)

// Options describe one run.
type Options struct {
	WorkloadText []byte
	Hosts        Hosts
	// NodeConfig is YAML whose keys replace those of each node's configuration.
	NodeConfig string
	// Directory must not exist.
	Directory string
}

// WriteFiles creates Directory, with the cluster directory in cluster/ and each machine's files in
// hosts/HOST/.
func WriteFiles(options Options) error {
	parsed, err := workload.Parse(options.WorkloadText)
	if err != nil {
		return fmt.Errorf("invalid workload: %w", err)
	}
	plan := workload.NewPlan(parsed)
	if plan.Packets.IsEnabled || len(plan.ListChanges()) > 0 {
		return errors.New("packets.enabled and faults of type add or remove are available only in a local run")
	}
	settings := config.DefaultNode()
	settings.Retention.MaxAge = plan.Retention.Duration
	err = config.Decode([]byte(options.NodeConfig), &settings)
	if err != nil {
		return fmt.Errorf("invalid node configuration: %w", err)
	}
	if plan.Archive && settings.Archive == (config.Archive{}) {
		return errors.New("the workload has archive: true, but the node configuration names no archive")
	}
	nodes, err := options.Hosts.assignNodes(plan.Nodes)
	if err != nil {
		return err
	}
	layout := config.NewTopology(nodes)
	err = errors.Join(layout.Validate(), options.Hosts.validateLoad(plan), os.MkdirAll(filepath.Dir(filepath.Clean(options.Directory)), 0o700))
	if err != nil {
		return err
	}
	err = os.Mkdir(options.Directory, 0o700)
	if err != nil {
		return err
	}
	err = errors.Join(provision.WriteYAML(filepath.Join(options.Directory, "topology.yaml"), layout), provision.WriteCluster(options.getClusterDirectory(), layout))
	if err != nil {
		return err
	}
	return errors.Join(options.writeServers(nodes, settings), options.writeLoadHosts(nodes))
}

func (o Options) getClusterDirectory() string { return filepath.Join(o.Directory, "cluster") }

func (o Options) getHostDirectory(host string) string {
	return filepath.Join(o.Directory, "hosts", host)
}

func (o Options) writeServers(nodes []topology.Node, settings config.Node) error {
	commands := map[string][]string{}
	for _, node := range nodes {
		host, _, _ := net.SplitHostPort(node.PeerAddress)
		settings.Peer.Listen = provision.GetListenAddress(node.PeerAddress)
		settings.Client.Listen = provision.GetListenAddress(strings.TrimPrefix(node.ClientURL, "https://"))
		text, err := yaml.Marshal(settings)
		directory := provision.GetNodeDirectory(o.getHostDirectory(host), node.ID)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(directory), 0o700), os.Rename(provision.GetNodeDirectory(o.getClusterDirectory(), node.ID), directory),
			provision.WriteFile(filepath.Join(directory, config.NodeFileName), text))
		if err != nil {
			return err
		}
		commands[host] = append(commands[host], fmt.Sprintf(`node --config "$data_directory"/%s 2>>"$log_directory"/%s`,
			quoteWord(filepath.Join(provision.GetNodeDirectory("", node.ID), config.NodeFileName)), quoteWord(strings.ReplaceAll(string(node.ID), "/", "-")+".log")))
	}
	return o.writeScripts(nodeScriptName, nodeScriptHeader, commands)
}

func (o Options) writeLoadHosts(nodes []topology.Node) error {
	commands := map[string][]string{}
	for _, home := range slices.Sorted(maps.Keys(o.Hosts.Load)) {
		server := nodes[slices.IndexFunc(nodes, home.Matches)].ClientURL
		name, homeFlag := "all", ""
		if home != allNodes {
			name, homeFlag = string(home), " --home "+quoteWord(string(home))
		}
		for index, host := range o.Hosts.Load[home] {
			commands[host] = append(commands[host], fmt.Sprintf(`bench remote --server %s%s --shard-index %d --shard-count %d \
  --token-file "$host_directory/token" --ca-file "$host_directory/ca.crt" --workload "$host_directory/workload.yaml" \
  --start-time "$start_time" --samples "$output_directory"/%s "$@"`,
				quoteWord(server), homeFlag, index, len(o.Hosts.Load[home]), quoteWord(fmt.Sprintf("%s-%d.samples", name, index))))
		}
	}
	token, tokenErr := o.issueToken()
	authority, authorityErr := os.ReadFile(filepath.Join(o.getClusterDirectory(), config.CAFileName))
	errs := []error{tokenErr, authorityErr}
	for host := range commands {
		for name, data := range map[string][]byte{"token": []byte(token), config.CAFileName: authority, "workload.yaml": o.WorkloadText} {
			errs = append(errs, provision.WriteFile(filepath.Join(o.getHostDirectory(host), name), data))
		}
	}
	return errors.Join(append(errs, o.writeScripts(loadScriptName, loadScriptHeader, commands))...)
}

func (o Options) issueToken() (string, error) {
	var keys auth.Keys
	err := config.LoadFile(filepath.Join(o.getClusterDirectory(), config.SigningKeysFileName), &keys)
	if err != nil {
		return "", err
	}
	return auth.NewKeyring(keys).IssueToken([]string{auth.AllStreams}, []auth.Action{auth.ActionAdmin}, time.Now().Add(tokenLifetime))
}

// writeScripts gives each host a script that runs its baton commands concurrently.
func (o Options) writeScripts(name, header string, commandsByHost map[string][]string) error {
	for host, commands := range commandsByHost {
		var body strings.Builder
		for _, command := range commands {
			fmt.Fprintf(&body, "\"$baton\" %s &\nprocess_ids=\"$process_ids $!\"\n", command)
		}
		path := filepath.Join(o.getHostDirectory(host), name)
		err := errors.Join(provision.WriteFile(path, fmt.Appendf(nil, scriptFormat, header, &body)), os.Chmod(path, 0o700))
		if err != nil {
			return err
		}
	}
	return nil
}

// quoteWord returns text as one word of a POSIX shell.
func quoteWord(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
