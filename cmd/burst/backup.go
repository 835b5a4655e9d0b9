package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/backup"
	"github.com/burst-runtime/burst/internal/node"
)

func newBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Save all functions, invocations and results while the cluster serves",
		Args:  cobra.ExactArgs(1),
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			path := arguments[0]
			// The rename would fail on a directory only after the transfer, and would replace a device.
			if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
				return fmt.Errorf("%s is not a regular file; name the backup's file", path)
			}
			file, err := renameio.NewPendingFile(path, renameio.WithStaticPermissions(0o600))
			if err != nil {
				return fmt.Errorf("create %s: %w", path, err)
			}
			defer func() { _ = file.Cleanup() }() // does nothing after the rename
			progress := newByteProgressBar("Backing up")
			byteCount, err := c.Backup(ctx, io.MultiWriter(file, progress))
			_ = progress.Finish()
			if err != nil {
				return err
			}
			if err := file.CloseAtomicallyReplace(); err != nil {
				return err
			}
			return printOutput(map[string]any{"path": path, "bytes": byteCount}, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %s to %s\n", humanize.Bytes(uint64(byteCount)), path)
			})
		}),
	}
}

func newRestoreCommand() *cobra.Command {
	var config node.Config
	command := &cobra.Command{
		Use:   "restore FILE --stores NAME=HOST:PORT,...",
		Short: "Fill the empty data directory of a store from a backup",
		Long: `Fill the empty data directory of a store from a backup.

Stop every node of the old cluster first. Run this for each store in --stores, with the same
file and the flags that the store will run with, and then start all nodes.`,
		Args: cobra.ExactArgs(1),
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
			progress := newByteProgressBar("Restoring")
			target := backup.Target{Name: config.Name, DataDirectory: config.DataDirectory, Stores: stores, OriginURL: config.Origin}
			err = backup.Restore(command.Context(), target, io.TeeReader(file, progress))
			if _ = progress.Finish(); err == nil {
				printNotice("Restored %s into %s", config.Name, config.DataDirectory)
			}
			return err
		},
	}
	// The flags mean the same as for the node, defaults included.
	nodeFlags := newNodeFlags(&config)
	for _, name := range []string{"stores", "name", "data-dir", "origin"} {
		command.Flags().AddFlag(nodeFlags.Lookup(name))
	}
	return command
}
