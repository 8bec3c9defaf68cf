package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"regionfast/internal/base/encryption"
	"regionfast/internal/server/backup"
)

func keyCommand() *cobra.Command {
	onFile := func(name, short, next string, do func(path string) error) *cobra.Command {
		return &cobra.Command{
			Use: name + " FILE", Short: short, Args: arguments(1, 1, "the name of a key file"),
			RunE: func(cmd *cobra.Command, args []string) error {
				err := do(args[0])
				if err == nil {
					fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s. %s\n", args[0], next)
				}
				return err
			},
		}
	}
	editing := func(edit func(*encryption.KeyFile) error) func(string) error {
		return func(path string) error {
			keys, err := encryption.LoadKeyFile(path)
			if err != nil {
				return fmt.Errorf("%q: %w", path, err)
			} else if keys == nil {
				return errors.New("the name of the key file is empty")
			}
			return edit(keys)
		}
	}
	return commandGroup("key", "Make and rotate the keys that encrypt data folders, backups and the archive",
		onFile("new", "Make a key file", "Keep a copy elsewhere: without it nothing that it encrypts can be read.",
			encryption.CreateKeyFile),
		onFile("rotate", "Add a new key to a key file, ahead of the old ones",
			"Restart each node with it, and run 'regionfast backup rotate' on each place. "+
				"Then run 'regionfast key retire'.",
			editing((*encryption.KeyFile).AddKey)),
		onFile("retire", "Move the old keys out of a key file, once everything has been rotated",
			"It has only the newest key. The others are beside it, in a file that ends with "+encryption.RetiredSuffix+
				". Destroy that once every node has started, and every place has opened, without it.",
			editing((*encryption.KeyFile).RetireOldKeys)))
}

// keyFlag is the --encryption-key of a command that opens a place of backups.
type keyFlag struct {
	path string
	keys *encryption.KeyFile // once the place is open
}

func (k *keyFlag) addTo(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringVar(&k.path, "encryption-key", "",
		"a `file` from 'regionfast key new', for a place that is encrypted")
	return cmd
}

// addToWriter is addTo for a command that copies a cluster's rows to the place.
func (k *keyFlag) addToWriter(cmd *cobra.Command, o *backup.Options) {
	k.addTo(cmd).Flags().BoolVar(&o.Unencrypted, "unencrypted", false,
		"write to a place that is not encrypted, even if the cluster is")
}

func (k *keyFlag) openPlace(ctx context.Context, place string, create bool) (_ *backup.Archive, err error) {
	if k.keys, err = encryption.LoadKeyFile(k.path); err != nil {
		return nil, err
	}
	archive, err := backup.Open(ctx, place, create)
	if err != nil {
		return nil, err
	}
	if err := archive.Unlock(ctx, k.keys, create); err != nil {
		archive.Close()
		return nil, err
	}
	return archive, nil
}

func rotateBackupsCommand() *cobra.Command {
	var key keyFlag
	return key.addTo(&cobra.Command{
		Use:   "rotate PLACE",
		Short: "Have an encrypted place open with the newest key of a key file, and no longer with the others",
		Args:  onePlace,
		RunE: func(cmd *cobra.Command, args []string) error {
			archive, err := key.openPlace(cmd.Context(), args[0], false)
			if err != nil {
				return err
			}
			defer archive.Close()
			if err = archive.Rotate(cmd.Context(), key.keys); err == nil {
				fmt.Fprintln(cmd.OutOrStdout(),
					"Rotated. Restart 'regionfast archive', so that it uses the new data key.")
			}
			return err
		},
	})
}
