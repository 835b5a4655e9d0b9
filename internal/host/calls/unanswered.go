package calls

import (
	"strings"

	"github.com/burst-runtime/burst/internal/wire"
)

// maxAwaitedCallCount bounds a suspended caller's record. It exceeds the number of calls that a sandbox can have open.
const maxAwaitedCallCount = 256

// listUnansweredCalls returns the open and the abandoned calls. A wait for a shard is answered when that shard answers.
func (m *stallMeter) listUnansweredCalls() (calls []*wire.AwaitedCall) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, w := range m.waits {
		function, _, _ := strings.Cut(key.function, "/")
		calls = append(calls, &wire.AwaitedCall{Function: function, InvocationId: key.id, IsAsync: w.isAsync})
	}
	return calls[:min(len(calls), maxAwaitedCallCount)]
}

func (c *caller) ListUnansweredCalls() []*wire.AwaitedCall { return c.unanswered }
