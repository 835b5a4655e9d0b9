package bench

import (
	"context"
	"net"
	"net/url"
	"slices"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/report"
)

const (
	probeInterval = 20 * time.Millisecond
	probeTimeout  = 500 * time.Millisecond
)

// probeHosts times TCP handshakes with one host after another, from start for duration. A host's kernel
// answers them, so they show the network's round trip under the load without any delay in the node.
func probeHosts(ctx context.Context, nodes []api.Node, start time.Time, duration time.Duration) report.Distribution {
	var addresses []string
	for _, node := range nodes {
		if parsed, err := url.Parse(node.URL); err == nil && slices.Contains(node.Roles, api.RoleHost) {
			if address, err := net.ResolveTCPAddr("tcp", parsed.Host); err == nil {
				addresses = append(addresses, address.String())
			}
		}
	}
	var roundTrips []time.Duration
	for index := range int(duration / probeInterval) {
		if len(addresses) == 0 || !sleepUntil(ctx, start.Add(time.Duration(index)*probeInterval)) || time.Since(start) > duration {
			break
		}
		dialedAt := time.Now()
		if connection, err := net.DialTimeout("tcp", addresses[index%len(addresses)], probeTimeout); err == nil {
			roundTrips = append(roundTrips, time.Since(dialedAt))
			connection.Close()
		}
	}
	return report.Summarize(roundTrips)
}
