package main

import (
	"errors"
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
		limit                auth.ReadRange
	)
	command := &cobra.Command{
		Use:   "token --stream PATTERN --action ACTION",
		Short: "Issue and revoke access tokens, and rotate their signing keys",
		Long:  "Print a signed access token. This needs the cluster's signing keys, and no running node.",
		Example: `  baton token --stream news --action publish --ttl 12h
  baton token --stream 'reporter7-*' --action publish,read
  baton token --stream news --action read --broadcast news~0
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
			isLimited := slices.ContainsFunc([]string{"broadcast", "start-offset", "end-offset"}, command.Flags().Changed)
			switch isOneStream := len(streams) == 1 && !strings.HasSuffix(streams[0], "*"); {
			case isLimited && (!isOneStream || !slices.Equal(actions, []auth.Action{auth.ActionRead})):
				err = errors.New("--broadcast, --start-offset and --end-offset need one --stream name and --action read")
			case command.Flags().Changed("broadcast") && limit.Broadcast == "", command.Flags().Changed("end-offset") && limit.EndOffset == 0:
				err = errors.New("--broadcast is empty or --end-offset is 0, which would set no limit")
			case isLimited:
				token, err = keyring.IssueReadToken(streams[0], limit, expiresAt)
			case !needsJWT && isOneStream && slices.Equal(actions, []auth.Action{auth.ActionPublish}):
				token, err = keyring.IssueCompactToken(streams[0], expiresAt)
			default:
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
	command.Flags().StringVar(&limit.Broadcast, "broadcast", "", "allow reading only the broadcast with this `ID`")
	command.Flags().Uint64Var((*uint64)(&limit.StartOffset), "start-offset", 0, "first byte that the token may read")
	command.Flags().Uint64Var((*uint64)(&limit.EndOffset), "end-offset", 0, "first byte that the token may not read")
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
	if err := config.LoadFile(f.getPath(), &keys); err != nil {
		return auth.Keys{}, fmt.Errorf("load the signing keys from --directory: %w", err)
	}
	return keys, nil
}
