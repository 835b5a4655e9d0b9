package versions

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// fakePageCache traces the pages that are touched while they are not resident.
type fakePageCache struct {
	resident map[manifest.Page]bool
	trace    []manifest.Page
}

func (c *fakePageCache) StartTrace()                { c.trace = nil }
func (c *fakePageCache) StopTrace() []manifest.Page { return c.trace }

func (c *fakePageCache) EvictPages(pages []manifest.Page) {
	for _, page := range pages {
		delete(c.resident, page)
	}
}

func listPages(first, count int) (pages []manifest.Page) {
	for index := range count {
		pages = append(pages, manifest.Page{Node: 1, Index: uint32(first + count - index)})
	}
	return pages
}

func TestLearner(t *testing.T) {
	for name, test := range map[string]struct {
		workingSetCount, restoreCount int
		commonCount, keyedCount       int
		isSuperseded                  bool
		expected                      []manifest.Page
	}{
		"keeps only common pages":          {workingSetCount: 1, restoreCount: 3, commonCount: 50, keyedCount: 5000, expected: listPages(0, 50)},
		"extends a poor warm-up":           {workingSetCount: 2, restoreCount: 3, commonCount: 500, keyedCount: 16, expected: listPages(0, 500)},
		"ignores keyed pages":              {workingSetCount: 2, restoreCount: 3, keyedCount: 500},
		"ignores a small gain":             {workingSetCount: 2, restoreCount: 3, commonCount: 20},
		"publishes one small sample":       {workingSetCount: 1, restoreCount: 1, commonCount: 50, expected: listPages(0, 50)},
		"distrusts one large sample":       {workingSetCount: 1, restoreCount: 1, commonCount: 50, keyedCount: 5000},
		"yields to another host":           {workingSetCount: 1, restoreCount: 3, commonCount: 50, isSuperseded: true},
		"stops at the most sets permitted": {workingSetCount: maxWorkingSetCount, restoreCount: 3, commonCount: 500},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cache := &fakePageCache{resident: map[manifest.Page]bool{}}
				l := newLearner(cache, test.workingSetCount)
				learned := make(chan []manifest.Page)
				go func() { learned <- l.learnPages(t.Context(), func() bool { return test.isSuperseded }) }()
				for key := range test.restoreCount {
					time.Sleep(time.Second)
					end := l.observeInvocation(true)
					for _, page := range slices.Concat(listPages(0, test.commonCount), listPages((key+1)*10_000, test.keyedCount)) {
						if !cache.resident[page] {
							cache.resident[page], cache.trace = true, append(cache.trace, page)
						}
					}
					end()
				}
				require.Equal(t, test.expected, <-learned)
			})
		})
	}
}
