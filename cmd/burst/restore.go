//go:build linux && amd64

package main

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/burst-runtime/burst/internal/node"
	"github.com/burst-runtime/burst/internal/store/restore"
)

func newRestoreCommand() *cobra.Command {
	var config node.Config
	var keptAccess []string
	command := &cobra.Command{
		Use:   "restore FILE --stores NAME=HOST:PORT,...",
		Short: "Fill the empty data directory of a store from a backup",
		Long: `Fill the empty data directory of a store from a backup.

Stop every node of the old cluster first. Run this for each store in --stores, with the same
file and the flags that the store will run with, and then start all nodes. The flags of
"burst node" that are not listed here are accepted and have no effect.

A backup cannot show which tokens were revoked and which function URLs were closed after it was
taken. The restore therefore revokes and closes all that --keep-access does not name, and lists them.`,
		RunE: func(command *cobra.Command, arguments []string) error {
			stores, err := config.ParseStores()
			if err != nil {
				return err
			}
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			unlock, err := node.LockDirectory(command.Context(), config.DataDirectory)
			if err != nil {
				return err
			}
			defer unlock()
			progress := newByteProgressBar("Restoring")
			target := restore.Target{Name: config.Name, DataDirectory: config.DataDirectory, Stores: stores, OriginURL: config.Origin, KeptAccess: keptAccess}
			accesses, err := restore.FillStore(command.Context(), target, io.TeeReader(file, progress))
			if _ = progress.Finish(); err != nil {
				return err
			}
			printNotice("Restored %s into %s", config.Name, config.DataDirectory)
			return printOutput(map[string]any{"access": accesses}, func(w io.Writer) { writeRestoredAccess(w, accesses) })
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&keptAccess, "keep-access", nil, "token/ID and url/FUNCTION that stay valid, or all; the same on every store")
	// Every flag of a node is accepted, with its default. The help lists those that have an effect here.
	newNodeFlags(&config, new(slog.Level)).VisitAll(func(flag *pflag.Flag) {
		flag.Hidden = !slices.Contains([]string{"stores", "name", "data-dir", "origin"}, flag.Name)
		flags.AddFlag(flag)
	})
	return command
}

func writeRestoredAccess(w io.Writer, accesses []restore.Access) {
	hasRemoved := false
	for _, access := range accesses {
		outcome := "kept"
		if !access.IsKept {
			outcome, hasRemoved = "removed", true
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", outcome, access.Name, access.Description)
	}
	if hasRemoved {
		fmt.Fprintln(w, "The removed tokens are revoked and the removed URLs are closed, because that may have happened after the backup.\n"+
			"Use `burst token create` and `burst update NAME --url`, or empty the data directory and restore with --keep-access.")
	}
}
