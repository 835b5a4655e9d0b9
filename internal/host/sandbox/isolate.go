package sandbox

import (
	"time"

	"github.com/burst-runtime/burst/internal/host/network"
)

// DenyEgress leaves the image's copies no destination, whatever the function allows. It must precede every Restore.
func (i *Image) DenyEgress() { i.allowlist = network.Allowlist{} }

// AddAge makes the monotonic clocks and timers of the image's copies later by age. It must precede every Restore.
func (i *Image) AddAge(age time.Duration) { i.process.CapturedAt = i.process.CapturedAt.Add(-age) }

// IsGoClientPolling reports whether aws-lambda-go would receive an idle sandbox's next event.
func (s *Sandbox) IsGoClientPolling() bool { return s.session.IsGoClientPolling() }
