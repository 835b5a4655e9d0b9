package sandbox

import (
	"context"
	"fmt"

	"github.com/burst-runtime/burst/internal/host/network"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

// createMounts uses a spare to run entry, from launcher.NewMountsEntry,
// because this process must not touch the function's directory. image may be nil.
func (m *Manager) createMounts(ctx context.Context, image *Image, entry *launcher.Entry) (*launcher.Mounts, error) {
	s, err := m.newSandbox(ctx, image, 0, network.Allowlist{})
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, s.Kill)()
	mounts, err := s.process.OpenMounts(entry)
	s.Kill()
	s.process.Log.Close()
	go s.waitAndRelease(entry)
	if err != nil {
		return nil, fmt.Errorf("mount the root file system: %w", err)
	}
	return mounts, nil
}

// getMounts returns the image's mounts, and creates them if necessary.
func (i *Image) getMounts(ctx context.Context) (*launcher.Mounts, error) {
	select {
	case i.mountsLock <- struct{}{}:
		defer func() { <-i.mountsLock }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	var err error
	if i.mounts == nil {
		i.mounts, err = i.manager.createMounts(ctx, i, i.mountsEntry)
	}
	return i.mounts, err
}

// releaseMounts must follow Fail, after which no process can start with them.
func (i *Image) releaseMounts() {
	i.mountsLock <- struct{}{}
	defer func() { <-i.mountsLock }()
	if i.mounts != nil {
		i.mounts.Close()
		i.mounts = nil
	}
}
