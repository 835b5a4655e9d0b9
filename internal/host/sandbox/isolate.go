package sandbox

import "github.com/burst-runtime/burst/internal/host/network"

// DenyEgress leaves the image's copies no destination, whatever the function allows. It must precede every Restore.
func (i *Image) DenyEgress() { i.allowlist = network.Allowlist{} }
