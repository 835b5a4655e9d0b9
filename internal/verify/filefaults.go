package verify

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/internal/bench/probe"
)

const (
	damageFlip     = "flip"
	damageTruncate = "truncate"
	damageDelete   = "delete"

	// tailBytes is shorter than any record of a MANIFEST or a log.
	tailBytes = 12

	savedResultCount = 200
	maxSaveCount     = 3
	// compactionDelay outlasts the compaction that a start may cause.
	compactionDelay = 300 * time.Millisecond
	// compactingEventCount large events make six shards compact their Raft logs, which then no longer
	// hold the saved results. flushingEventCount also makes the database flush its memtables.
	compactingEventCount = 600
	flushingEventCount   = 1500
	largeEventBytes      = 15_000
	batchConcurrency     = 8
)

// fileKind selects files of a store's data directory.
type fileKind struct {
	name string
	// pattern is relative to the data directory. Empty selects what no other kind does.
	pattern string
	damages []string
	// isNewestOnly selects the last match, and isTailOnly its last tailBytes.
	isNewestOnly, isTailOnly bool
}

var (
	allDamages  = []string{damageFlip, damageTruncate, damageDelete}
	tailDamages = []string{damageFlip, damageTruncate}
	fileKinds   = []fileKind{
		{name: "manifest", pattern: "raft/MANIFEST-*", damages: allDamages, isNewestOnly: true},
		{name: "manifest-tail", pattern: "raft/MANIFEST-*", damages: tailDamages, isNewestOnly: true, isTailOnly: true},
		{name: "log", pattern: "raft/*.log", damages: allDamages},
		{name: "log-tail", pattern: "raft/*.log", damages: tailDamages, isNewestOnly: true, isTailOnly: true},
		{name: "table", pattern: "raft/*.sst", damages: allDamages},
		{name: "options", pattern: "raft/OPTIONS-*", damages: allDamages, isNewestOnly: true},
		// A marker is empty: its name is its content.
		{name: "marker", pattern: "raft/marker.*", damages: []string{damageDelete}},
		{name: "payload", pattern: "raft/payloads/*/*", damages: allDamages},
		{name: "chunks", pattern: "origin/*.chunks", damages: allDamages},
		{name: "index", pattern: "origin/*.index", damages: allDamages},
		{name: "other", damages: allDamages},
	}
)

// listFileActions returns every file fault as DAMAGE-KIND.
func listFileActions() (actions []string) {
	for _, kind := range fileKinds {
		for _, damage := range kind.damages {
			actions = append(actions, damage+"-"+kind.name)
		}
	}
	return actions
}

// listFileFaultSteps damages one file of a stopped store, and afterwards reads the results that were
// saved before, once the store leads its shards again.
func (s *runState) listFileFaultSteps(fault *plannedFault) []step {
	cluster := s.options.Cluster
	damage, kindName, _ := strings.Cut(fault.Action, "-")
	kind := fileKinds[slices.IndexFunc(fileKinds, func(kind fileKind) bool { return kind.name == kindName })]
	stop := []step{cluster.Kill, cluster.Stop}[fault.random.IntN(2)]
	firstIndex := len(s.faultCaller.invocations)
	// A start moves the saved results into a table, which is the MANIFEST's last record unless a
	// compaction follows. After one, the next start's table is alone in its level and stays.
	saveResults := func(ctx context.Context, node string) error {
		for range maxSaveCount {
			s.faultCaller.invokeBatch(ctx, savedResultCount, 0)
			if err := runSteps(ctx, []string{node}, stop, cluster.Restart, s.waitForNodeRecovery); err != nil {
				return err
			}
			if !probe.Sleep(ctx, compactionDelay) || !hasTableAfterStart(cluster.DataDirectory(node)) {
				break
			}
		}
		return ctx.Err()
	}
	eventCount := compactingEventCount
	if !kind.isTailOnly && fault.random.IntN(2) == 0 {
		eventCount = flushingEventCount
	}
	sendLargeEvents := func(ctx context.Context, _ string) error {
		s.faultCaller.invokeBatch(ctx, eventCount, largeEventBytes)
		return ctx.Err()
	}
	damageFile := func(_ context.Context, node string) (err error) {
		fault.Damage, err = kind.damageFile(cluster.DataDirectory(node), damage, fault.random)
		fault.IsSkipped = fault.Damage == ""
		return err
	}
	readResults := func(ctx context.Context, _ string) error {
		if probe.Sleep(ctx, leaderReturnInterval) {
			s.faultCaller.readStates(ctx, s.faultCaller.invocations[firstIndex:])
		}
		return ctx.Err()
	}
	if !strings.HasPrefix(kind.pattern, "raft/") {
		// A start writes the index of each segment of chunks.
		return []step{stop, cluster.Restart, s.waitForNodeRecovery, stop, damageFile, cluster.Restart}
	}
	return []step{saveResults, sendLargeEvents, stop, damageFile, cluster.Restart, s.waitForNodeRecovery, readResults}
}

// hasTableAfterStart compares file numbers. Pebble creates a MANIFEST at each start, after that start's table.
func hasTableAfterStart(dataDirectory string) bool {
	getHighestNumber := func(prefix, suffix string) (highest int) {
		names, _ := fs.Glob(os.DirFS(dataDirectory), prefix+"*"+suffix) // the pattern is valid
		for _, name := range names {
			number, _ := strconv.Atoi(name[len(prefix) : len(name)-len(suffix)])
			highest = max(highest, number)
		}
		return highest
	}
	return getHighestNumber("raft/", ".sst") > getHighestNumber("raft/MANIFEST-", "")
}

// invokeBatch runs count invocations of the fastest function.
func (c *caller) invokeBatch(ctx context.Context, count, eventBytes int) {
	var batch errgroup.Group
	batch.SetLimit(batchConcurrency)
	for route := range count {
		invocation := c.addInvocation(c.functions[reusedFunctionIndex].Name)
		invocation.Event.HoldMs, invocation.EventBytes = 0, eventBytes
		batch.Go(func() error {
			c.submitWithRetries(ctx, invocation, route, requestWait)
			return nil
		})
	}
	_ = batch.Wait() // The history has each outcome.
}

func (k fileKind) isMatch(path string) bool {
	if k.pattern == "" {
		return !slices.ContainsFunc(fileKinds, func(other fileKind) bool { return other.pattern != "" && other.isMatch(path) })
	}
	isMatch, _ := filepath.Match(k.pattern, path) // the patterns are valid
	return isMatch
}

// listFiles returns paths relative to directory, oldest first. It leaves out a database that the
// store has set aside.
func (k fileKind) listFiles(directory string) (paths []string, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && k.isMatch(path) && !strings.HasPrefix(path, "raft.corrupt/") {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

// damageFile damages one file of the kind and describes the damage. The description is empty if no
// such file holds data.
func (k fileKind) damageFile(directory, damage string, random *rand.Rand) (description string, err error) {
	names, err := k.listFiles(directory)
	if err != nil {
		return "", err
	}
	if slices.Reverse(names); !k.isNewestOnly {
		random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	}
	for _, name := range names {
		path := filepath.Join(directory, name)
		content, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		// Zeros at the end are preallocated space.
		length := len(bytes.TrimRight(content, "\x00"))
		if damage == damageDelete && (length > 0 || len(content) == 0) {
			return "deleted " + name, os.Remove(path)
		}
		if length == 0 {
			continue
		}
		offset := random.IntN(length)
		if k.isTailOnly {
			offset = length - 1 - random.IntN(min(length, tailBytes))
		}
		if damage == damageTruncate {
			return fmt.Sprintf("truncated %s from %d to %d bytes", name, length, offset), os.Truncate(path, int64(offset))
		}
		content[offset] ^= 1 << random.IntN(8)
		return fmt.Sprintf("flipped a bit of %s at byte %d of %d", name, offset, length), os.WriteFile(path, content, 0)
	}
	return "", nil
}
