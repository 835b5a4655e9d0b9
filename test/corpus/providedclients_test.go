//go:build thirdparty

package corpus

import (
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

const (
	// oldSnapshotHours exceeds the HTTP timeouts of AWS's .NET and Ruby clients.
	oldSnapshotHours = 400 * 24
	// An overdue timeout wins its race with the reply in most copies.
	racingCopyCount = 10
)

// newRubyClientFunction returns a function whose loop is a stand-in for AWS's Ruby client.
func newRubyClientFunction(t *testing.T) *function {
	f := ruby.newFunction(t, "")
	taskDirectory := filepath.Join(f.directory, "root", bundle.TaskRoot)
	require.NoError(t, os.CopyFS(filepath.Join(taskDirectory, "vendor/lib"), os.DirFS("testdata/clients/ruby")))
	require.NoError(t, os.Remove(filepath.Join(taskDirectory, "main.rb"))) // other functions share it
	require.NoError(t, os.WriteFile(filepath.Join(taskDirectory, "main.rb"), []byte(`require_relative "vendor/lib/aws_lambda_ric"`), 0o644))
	return f
}

func TestDotnetClientWorksInAnOldSnapshotAndSeesItsAge(t *testing.T) {
	t.Parallel()
	// The type selects the snapshot point: /restore/next or /invocation/next.
	for _, initializationType := range []string{"snap-start", "on-demand"} {
		f := dotnet.newFunction(t, "timers")
		f.spec.Env["AWS_LAMBDA_INITIALIZATION_TYPE"] = initializationType
		restore := f.takeAgedSnapshot(oldSnapshotHours * time.Hour)
		description, err := checkpoint.Load(os.DirFS(f.directory))
		require.NoError(t, err)
		require.True(t, decodeJSON[struct{ IsFromDotnetClient bool }](t, string(description.Metadata)).IsFromDotnetClient)
		for range racingCopyCount {
			restored := restore()
			require.Equal(t, oldSnapshotHours, decodeJSON[int](t, restored.call("1")), initializationType)
			restored.Kill()
		}
	}
}

func TestTimersOfAnotherDotnetClientsFunctionFire(t *testing.T) {
	t.Parallel()
	f := dotnet.newFunction(t, "timers")
	f.spec.Env["USER_AGENT"], f.spec.Env["POLL_TIMEOUT"] = "other", "-00:00:00.001" // infinite
	require.Equal(t, oldSnapshotHours, decodeJSON[int](t, f.takeAgedSnapshot(oldSnapshotHours*time.Hour)().call("1")))
}

// A snapshot keeps any other timeout than 12 hours, as those of earlier releases keep that one.
func TestCopiesWorkAfterATimeoutOfTheRestorePoll(t *testing.T) {
	t.Parallel()
	for timeout, expected := range map[string]struct{ maxFailureCount, limitedHours int }{"11:59:00": {1, 11}, "00:30:00": {2, 0}} {
		f := dotnet.newFunction(t, "timers")
		f.spec.Env["POLL_TIMEOUT"] = timeout
		restore := f.takeAgedSnapshot(oldSnapshotHours * time.Hour)
		failureCount := 0
		for range racingCopyCount {
			restored := restore()
			result, err := restored.Invoke(t.Context(), runtimeapi.Invocation{ID: "id-1", Event: []byte("0"), Timeout: waitTimeout})
			restored.Kill()
			if err != nil {
				require.ErrorIs(t, err, runtimeapi.ErrRestorePollTimeout)
				failureCount++
				continue
			}
			require.Empty(t, result.FunctionError, "%s", result.Body)
			require.Equal(t, []int{oldSnapshotHours, 11, expected.limitedHours}[failureCount], decodeJSON[int](t, string(result.Body)))
		}
		require.LessOrEqual(t, failureCount, expected.maxFailureCount, timeout)
	}
}

func TestRubyClientWorksInAnOldSnapshot(t *testing.T) {
	t.Parallel()
	restore := newRubyClientFunction(t).takeAgedSnapshot(oldSnapshotHours * time.Hour)
	for index := range racingCopyCount {
		restored := restore()
		time.Sleep(time.Duration(index*index) * time.Millisecond) // the event may precede the timeout or follow it
		require.Equal(t, `"id-1"`, restored.call("0"))
		restored.Kill()
	}
}

// listUnusualIDs returns valid invocation IDs with every visible character, and with dot segments.
func listUnusualIDs() []string {
	ids := []string{"auth0|123", `CORP\ada`, "a/../b", `say"a"`, "../init", "../../../../a"}
	for character := '!'; character <= '~'; character++ {
		ids = append(ids, "a"+string(character)+"b")
	}
	random, parts := rand.New(rand.NewPCG(1, 2)), []string{"a", "b", ".", "..", "/", "/", "/", `\`, "|"}
	for range 300 {
		var id string
		for range 1 + random.IntN(8) {
			id += parts[random.IntN(len(parts))]
		}
		ids = append(ids, id)
	}
	var validIDs []string
	for _, id := range ids {
		if api.ValidateInvocationID(id) == nil {
			validIDs = append(validIDs, id)
		}
	}
	return validIDs
}

// getSeenID returns the result of a handler that answers with its request ID.
func (p process) getSeenID(id string) string {
	result, err := p.Invoke(p.t.Context(), runtimeapi.Invocation{ID: id, Event: []byte("0"), Timeout: waitTimeout})
	require.NoError(p.t, err)
	require.Empty(p.t, result.FunctionError, "ID %s\n%s\n%s", id, result.Body, result.LogTail)
	return decodeJSON[string](p.t, string(result.Body))
}

func TestEveryValidIDReachesAHandlerUnchangedIfItsClientCanSendIt(t *testing.T) {
	t.Parallel()
	for _, language := range []*suite{dotnet, ruby} {
		restored := language.newFunction(t, "request_id").takeSnapshot()()
		for _, id := range listUnusualIDs() {
			require.Equal(t, id, restored.getSeenID(id))
		}
	}
}

func TestRubyClientGetsOnlyTheIDsThatItCannotParseEscaped(t *testing.T) {
	t.Parallel()
	restored := newRubyClientFunction(t).takeSnapshot()()
	for _, id := range listUnusualIDs() {
		seenID := restored.getSeenID(id)
		unescaped, err := url.PathUnescape(seenID)
		require.NoError(t, err)
		require.Equal(t, id, unescaped)
		if len(id) == len("a|b") && id[0] == 'a' && !strings.Contains(id, "/") {
			isParsed := runCommand("ruby", "-ruri", "-e", `URI("http://host/#{ARGV[0]}")`, id) == nil
			require.Equal(t, isParsed, seenID == id, id)
		}
	}
}
