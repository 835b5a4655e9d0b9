package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/transport/pki"
)

func TestStatusNamesExpiredCertificatesUntilTheyAreRenewed(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	c.waitFullyReplicated(t)
	authority, err := pki.OpenAuthority(filepath.Join(c.Directory(), "authority"))
	require.NoError(t, err)
	names := []string{"gateway-1", "host-1", "scheduler-1", "store-2"}
	renewCertificates := func(validity time.Duration) {
		for _, name := range names {
			require.NoError(t, authority.Issue(filepath.Join(c.Directory(), name, "certificates"), name, validity))
			node, err := c.GetNode(name)
			require.NoError(t, err)
			require.NoError(t, syscall.Kill(node.PID, syscall.SIGHUP))
		}
	}
	// A node refuses a certificate that has expired before its reload, so the test issues another if none is named.
	const validity = 3 * time.Second
	var issueTime time.Time
	status := c.waitForStatus(t, func(status api.Status) bool {
		if time.Since(issueTime) > 4*validity {
			renewCertificates(validity)
			issueTime = time.Now()
		}
		return slices.ContainsFunc(status.Findings, func(finding api.Finding) bool {
			return strings.Contains(finding.Text, "expired certificates") && strings.HasSuffix(finding.Text, strings.Join(names, ", "))
		})
	})
	require.False(t, status.FullyReplicated)
	renewCertificates(time.Hour)
	c.waitFullyReplicated(t)
}
