package network

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// counterSource locates the kernel's count of the sends and connects of a namespace that have found no route.
type counterSource struct{ path, name, description string }

var (
	ipv4RouteFailures = counterSource{"/proc/thread-self/net/snmp", "OutNoRoutes", "a UDP address"}
	ipv6RouteFailures = counterSource{"/proc/thread-self/net/snmp6", "Ip6OutNoRoutes", "an IPv6 address"}
)

// routeFailureCounter keeps its file open, so that it can be read outside the namespace. An os.File would join the runtime's poller.
type routeFailureCounter struct {
	counterSource
	descriptor int
	value      string
}

// openRouteFailureCounter must run inside the namespace.
func openRouteFailureCounter(source counterSource) (*routeFailureCounter, error) {
	descriptor, err := unix.Open(source.path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	counter := &routeFailureCounter{counterSource: source, descriptor: descriptor}
	counter.value = counter.readValue()
	return counter, nil
}

// hasGrown compares with the previous call.
func (c *routeFailureCounter) hasGrown() bool {
	previous := c.value
	c.value = c.readValue()
	return c.value != previous
}

// readValue parses both formats: a name and its value on one line, or a line of names above a line of values.
func (c *routeFailureCounter) readValue() string {
	var content [1024]byte // both counters are near the beginning
	length, _ := unix.Pread(c.descriptor, content[:], 0)
	var previousFields []string
	for line := range strings.Lines(string(content[:max(0, length)])) {
		fields := strings.Fields(line)
		if index := slices.Index(previousFields, c.name); index >= 0 && index < len(fields) {
			return fields[index]
		} else if len(fields) == 2 && fields[0] == c.name {
			return fields[1]
		}
		previousFields = fields
	}
	return ""
}

func (c *routeFailureCounter) close() { unix.Close(c.descriptor) }
