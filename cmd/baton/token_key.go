package main

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config/provision"
)

func newTokenKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "key",
		Short: "List or rotate the signing keys",
		Long: `List the signing keys. The subcommands edit the key file; after each of them, copy the file
to every node and send the node SIGHUP.`,
		Example: `  baton token key add               # nodes now accept the new key
  baton token key activate NEW_ID   # it now signs
  baton token key retire OLD_ID     # once the old key's tokens have expired`,
		Args: cobra.NoArgs,
	}
	var keyFile signingKeyFile
	keyFile.registerFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		keys, err := keyFile.loadKeys()
		for _, keyID := range slices.Sorted(maps.Keys(keys.Secrets)) {
			if keyID == keys.Active {
				keyID += " (active)"
			}
			fmt.Fprintln(command.OutOrStdout(), keyID)
		}
		for _, keyID := range slices.Sorted(maps.Keys(keys.BackendSecrets)) {
			fmt.Fprintln(command.OutOrStdout(), keyID, "(backend)")
		}
		for _, keyID := range slices.Sorted(maps.Keys(keys.RetiredSecrets)) {
			fmt.Fprintln(command.OutOrStdout(), keyID, "(retired)")
		}
		return err
	}
	var isForBackend bool
	addCommand := newKeyEditCommand("add", "Add an inactive key and print its ID", 0, func(keys *auth.Keys, _ []string) error {
		addKey := keys.AddKey
		if isForBackend {
			addKey = keys.AddBackendKey
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), addKey())
		return err
	})
	addCommand.Flags().BoolVar(&isForBackend, "backend", false, "add a key for a backend, which cannot sign admin tokens")
	command.AddCommand(
		addCommand,
		newKeyEditCommand("retire ID", "Invalidate everything that a key signed, except stream keys", 1, func(keys *auth.Keys, arguments []string) error {
			return keys.RetireKey(arguments[0])
		}),
		newKeyEditCommand("activate ID", "Sign with this key from now on", 1, func(keys *auth.Keys, arguments []string) error {
			return keys.ActivateKey(arguments[0])
		}),
		newKeyEditCommand("remove ID", "Remove a key, which invalidates everything that it signed, stream keys included", 1, func(keys *auth.Keys, arguments []string) error {
			return keys.RemoveKey(arguments[0])
		}),
	)
	return command
}

func newKeyEditCommand(use, short string, argumentCount int, edit func(keys *auth.Keys, arguments []string) error) *cobra.Command {
	var keyFile signingKeyFile
	command := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.ExactArgs(argumentCount),
		RunE: func(_ *cobra.Command, arguments []string) error {
			keys, err := keyFile.loadKeys()
			if err != nil {
				return err
			}
			err = edit(&keys, arguments)
			if err != nil {
				return err
			}
			return provision.WriteYAML(keyFile.getPath(), keys)
		},
	}
	keyFile.registerFlag(command)
	return command
}
