package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/config"
)

// clientFlags are the flags of every command that calls a cluster.
type clientFlags struct{ servers, token, tokenFile, caFile string }

// registerFlags does not make the environment the flags' defaults, which --help would print.
func (f *clientFlags) registerFlags(command *cobra.Command) {
	flags := command.PersistentFlags()
	flags.StringVar(&f.servers, "server", "", "comma-separated node `URLs`, tried in order (default $BATON_SERVER)")
	flags.StringVar(&f.token, "token", "", "access `token` (default $BATON_TOKEN)")
	flags.StringVar(&f.tokenFile, "token-file", "", "`file` with the access token; replace it to refresh the token (default $BATON_TOKEN_FILE)")
	flags.StringVar(&f.caFile, "ca-file", "", "PEM `file` with the certificates to trust instead of the system's; each connection reads it (default $BATON_CA_FILE)")
	command.MarkFlagsMutuallyExclusive("token", "token-file")
}

func (f *clientFlags) getConfig() (config client.Config, err error) {
	config.Servers = strings.Fields(strings.ReplaceAll(cmp.Or(f.servers, os.Getenv("BATON_SERVER")), ",", " "))
	if len(config.Servers) == 0 {
		return config, errors.New("no server: set --server or BATON_SERVER")
	}
	if caFile := cmp.Or(f.caFile, os.Getenv("BATON_CA_FILE")); caFile != "" {
		config.TLS, err = loadTrustedCertificates(caFile)
		if err != nil {
			return config, err
		}
		config.GetTLS = newCertificateReloader(caFile, config.TLS)
	}
	if tokenFile := cmp.Or(f.tokenFile, os.Getenv("BATON_TOKEN_FILE")); tokenFile != "" && f.token == "" {
		config.GetToken = func(context.Context) (string, error) { return readTrimmedFile(tokenFile) }
		config.Token, err = readTrimmedFile(tokenFile)
		return config, err
	}
	config.Token = strings.TrimSpace(cmp.Or(f.token, os.Getenv("BATON_TOKEN")))
	if config.Token == "" {
		return config, errors.New("no access token: set --token, --token-file or BATON_TOKEN")
	}
	return config, nil
}

// newCertificateReloader returns a function that reads path, or returns the last valid content while it is being replaced.
func newCertificateReloader(path string, initial *tls.Config) func() *tls.Config {
	var latest atomic.Pointer[tls.Config]
	latest.Store(initial)
	return func() *tls.Config {
		loaded, err := loadTrustedCertificates(path)
		if err == nil {
			latest.Store(loaded)
		}
		return latest.Load()
	}
}

func loadTrustedCertificates(path string) (*tls.Config, error) {
	certificates, err := readTrimmedFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	isAppended := pool.AppendCertsFromPEM([]byte(certificates))
	if !isAppended {
		return nil, fmt.Errorf("file %q holds no PEM certificate", path)
	}
	return &tls.Config{RootCAs: pool}, nil
}

// readTrimmedFile returns the text of a file without surrounding white space.
func readTrimmedFile(path string) (string, error) {
	data, err := config.ReadTextFile(path)
	if err != nil {
		return "", err
	}
	text := strings.TrimSpace(string(data))
	if text == "" {
		return "", fmt.Errorf("file %q is empty", path)
	}
	return text, nil
}
