package knownfailure

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type outcome string

func (*outcome) Helper()                 {}
func (o *outcome) Fatalf(string, ...any) { *o = "failed" }
func (o *outcome) Skipf(string, ...any)  { *o = "skipped" }

func TestKnownFailureNeverPasses(t *testing.T) {
	getOutcome := func(isFixed bool) (result outcome) {
		Expect(&result, "issue", func(t require.TestingT) { require.True(t, isFixed) })
		return result
	}
	assert.EqualValues(t, "skipped", getOutcome(false))
	assert.EqualValues(t, "failed", getOutcome(true))
}
