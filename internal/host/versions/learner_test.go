package versions

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// fakePageCache traces the pages that are touched while they are not resident.
type fakePageCache struct {
	mutex    sync.Mutex
	resident map[manifest.Page]bool
	trace    []manifest.Page
}

func (c *fakePageCache) StartTrace() { c.StopTrace() }

func (c *fakePageCache) StopTrace() (pages []manifest.Page) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pages, c.trace = c.trace, nil
	return pages
}

func (c *fakePageCache) StallTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Duration(len(c.trace))
}

func (c *fakePageCache) EvictPages(pages []manifest.Page) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, page := range pages {
		delete(c.resident, page)
	}
}

func (c *fakePageCache) touchPages(pages []manifest.Page) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, page := range pages {
		if !c.resident[page] {
			c.resident[page], c.trace = true, append(c.trace, page)
		}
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
		"publishes one small sample":       {workingSetCount: 1, restoreCount: 1, commonCount: 800, expected: listPages(0, 800)},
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
					time.Sleep(2 * sampleInterval)
					cache.touchPages(listPages(0, test.commonCount))
					cache.touchPages(listPages((key+1)*10_000, test.keyedCount))
					end()
				}
				require.Equal(t, test.expected, <-learned)
			})
		})
	}
}

func TestSmallFirstSampleDoesNotWaitForLongHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := &fakePageCache{resident: map[manifest.Page]bool{}}
		l := newLearner(cache, 1)
		learned := make(chan []manifest.Page)
		go func() { learned <- l.learnPages(t.Context(), func() bool { return false }) }()
		synctest.Wait()
		defer l.observeInvocation(true)()
		synctest.Wait()
		startedAt := time.Now()
		cache.touchPages(listPages(0, 100))
		require.Equal(t, listPages(0, 100), <-learned)
		require.Equal(t, 2*quietInterval, time.Since(startedAt))
	})
}
