// Package knownfailure runs the tests of the entries of docs/known-issues.md. Such a test asserts the right behavior, and is
// reported as skipped, never as passed, while that assertion fails. Its set-up uses the *testing.T, so an error
// there is an ordinary failure.
package knownfailure

import (
	"fmt"
	"runtime"
	"strings"

	"github.com/stretchr/testify/require"
)

// Test is the part of *testing.T that reports the outcome.
type Test interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Skipf(format string, arguments ...any)
}

// Expect ends a test of a deterministic bug. It fails the test if assertions pass, because the issue is then outdated.
func Expect(t Test, issue string, assertions func(require.TestingT)) {
	t.Helper()
	if failures := collectFailures(assertions); failures != "" {
		t.Skipf("known failure: %s\n%s", issue, failures)
		return
	}
	t.Fatalf("known issue %q no longer occurs: remove it from docs/known-issues.md and make this an ordinary test", issue)
}

type recorder struct{ failures strings.Builder }

func (r *recorder) Errorf(format string, arguments ...any) {
	fmt.Fprintf(&r.failures, format+"\n", arguments...)
}

func (*recorder) FailNow() { runtime.Goexit() }

// collectFailures runs assertions in a goroutine of its own, which FailNow may end.
func collectFailures(assertions func(require.TestingT)) string {
	var r recorder
	done := make(chan struct{})
	go func() {
		defer close(done)
		assertions(&r)
	}()
	<-done
	return r.failures.String()
}
