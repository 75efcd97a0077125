package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
)

func newTokenCommand() *cobra.Command {
	var (
		keyFile              signingKeyFile
		streams, actionNames []string
		lifetime             time.Duration
		needsJWT             bool
	)
	command := &cobra.Command{
		Use:   "token --stream PATTERN --action ACTION",
		Short: "Issue and revoke access tokens, and rotate their signing keys",
		Long:  "Print a signed access token. This needs the cluster's signing keys, and no running node.",
		Example: `  baton token --stream news --action publish --ttl 12h
  baton token --stream 'reporter7-*' --action publish,read
  baton token --stream '*' --action admin --directory /etc/baton`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if lifetime < time.Second {
				return fmt.Errorf("--ttl is %s, expected at least 1s", lifetime)
			}
			keys, err := keyFile.loadKeys()
			if err != nil {
				return err
			}
			var actions []auth.Action
			for _, name := range actionNames {
				actions = append(actions, auth.Action(name))
			}
			keyring, expiresAt := auth.NewKeyring(keys), time.Now().Add(lifetime)
			var token string
			if !needsJWT && len(streams) == 1 && !strings.HasSuffix(streams[0], "*") && slices.Equal(actions, []auth.Action{auth.ActionPublish}) {
				token, err = keyring.IssueCompactToken(streams[0], expiresAt)
			} else {
				token, err = keyring.IssueToken(streams, actions, expiresAt)
			}
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), token)
			return err
		},
	}
	keyFile.registerFlag(command)
	command.Flags().StringSliceVar(&streams, "stream", nil, "stream `names`, or prefixes that end in *")
	command.Flags().StringSliceVar(&actionNames, "action", nil, "`actions`: publish, read, keys, or admin, which includes them all")
	command.Flags().DurationVar(&lifetime, "ttl", 24*time.Hour, "time until the token expires")
	command.Flags().BoolVar(&needsJWT, "jwt", false, "print a JWT even for publishing one stream, which otherwise gets a shorter format")
	cobra.CheckErr(command.MarkFlagRequired("stream"))
	cobra.CheckErr(command.MarkFlagRequired("action"))
	command.AddCommand(newTokenRevokeCommand(), newTokenKeyCommand())
	return command
}

// signingKeyFile is the signing key file in the directory that --directory names.
type signingKeyFile struct{ directory string }

func (f *signingKeyFile) registerFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.directory, "directory", defaultClusterDirectory, "the `directory` that holds "+config.SigningKeysFileName+": that of baton init, baton dev or a node")
}

func (f *signingKeyFile) getPath() string {
	return filepath.Join(f.directory, config.SigningKeysFileName)
}

func (f *signingKeyFile) loadKeys() (keys auth.Keys, err error) {
	err = config.LoadFile(f.getPath(), &keys)
	if err != nil {
		return auth.Keys{}, fmt.Errorf("load the signing keys from --directory: %w", err)
	}
	return keys, nil
}
