package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/durable"
)

func newBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Save all functions, invocations and results while the cluster serves",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			path := arguments[0]
			// The rename would fail on a directory only after the transfer, and would replace a device.
			if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
				return fmt.Errorf("%s is not a regular file; name the backup's file", path)
			}
			file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
			if err != nil {
				return fmt.Errorf("create %s: %w", path, err)
			}
			defer func() { _, _ = file.Close(), os.Remove(file.Name()) }() // does nothing after the rename
			progress := newByteProgressBar("Backing up")
			byteCount, err := c.Backup(ctx, io.MultiWriter(file, progress))
			_ = progress.Finish()
			if api.IsIncompleteBackup(err) {
				incompletePath := path + ".incomplete"
				return cmp.Or(durable.ReplaceWithFile(incompletePath, file),
					fmt.Errorf("%w; it was written to %s, and %s, which may have them, is unchanged", err, incompletePath, path))
			}
			if err != nil {
				return err
			}
			if err := durable.ReplaceWithFile(path, file); err != nil {
				return err
			}
			return printOutput(map[string]any{"path": path, "bytes": byteCount}, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %s to %s\n", humanize.Bytes(uint64(byteCount)), path)
			})
		}),
	}
}
