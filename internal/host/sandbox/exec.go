package sandbox

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

// commandFile takes the place of a checkpoint in a snapshot directory of barrier.Exec. It holds a metadata with a Command.
const commandFile = "command.json"

// command is what each sandbox of a version without a checkpoint executes.
type command struct {
	Arguments, Environment []string
	WorkingDirectory       string
	HasRubyClient          bool `json:",omitempty"`
}

func (c command) newEntry() *launcher.Entry {
	return launcher.NewBootEntry(cmp.Or(c.WorkingDirectory, bundle.TaskRoot), c.Arguments, c.Environment)
}

func saveCommand(directory string, spec Spec) error {
	saved, _, err := prepareRoot(filepath.Join(directory, bundle.RootDirectory), spec)
	if err != nil {
		return err
	}
	if spec.Runtime == bundle.RuntimeProvided {
		if saved.HasRubyClient, err = findRubyClient(os.DirFS(directory)); err != nil {
			return err
		}
	}
	encoded, err := json.Marshal(metadata{MemoryMB: spec.MemoryMB, AllowEgress: spec.AllowEgress, Port: spec.Port, Command: &saved})
	if err := errors.Join(err, removeSnapshotFiles(directory)); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, commandFile), encoded, 0o600)
}

// loadSnapshot returns an empty process if the metadata has a Command.
func loadSnapshot(files fs.FS) (process *checkpoint.Process, settings metadata, err error) {
	process = &checkpoint.Process{}
	if process.Metadata, err = fs.ReadFile(files, commandFile); errors.Is(err, fs.ErrNotExist) {
		process, err = checkpoint.Load(files)
	}
	if err != nil {
		return nil, settings, err
	}
	if err := json.Unmarshal(process.Metadata, &settings); err != nil {
		return nil, settings, fmt.Errorf("parse metadata: %w", err)
	}
	return process, settings, nil
}
