//go:build browser

// Package browsertest drives a page in Chromium, which must be on PATH.
package browsertest

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	waitTimeout   = time.Minute
	retryInterval = 100 * time.Millisecond
)

var screenshotDirectory = flag.String("screenshots", "", "output directory for screenshots")

// Page is a browser tab that can reach only loopback. An uncaught exception fails the test.
type Page struct {
	t   *testing.T
	ctx context.Context
}

// OpenPage starts a browser that ends with the test.
func OpenPage(t *testing.T, url string) *Page {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WindowSize(1400, 1400), chromedp.WSURLReadTimeout(waitTimeout),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"), chromedp.Flag("no-proxy-server", true))
	ctx, stopBrowser := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx, chromedp.WithListener(func(event any) {
		if thrown, isException := event.(*runtime.EventExceptionThrown); isException {
			t.Error(thrown.ExceptionDetails)
		}
	}))
	t.Cleanup(closeTab)
	p := &Page{t, ctx}
	p.Run(chromedp.Navigate(url))
	return p
}

// Run fails the test if an action fails.
func (p *Page) Run(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, actions...))
}

func (p *Page) evaluate(t require.TestingT, expression string) string {
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("(async () => String(await ("+expression+")))()", chromedp.EvalAwaitPromise))
	require.NoError(t, err)
	return value
}

// Evaluate returns the awaited value of a JavaScript expression as text.
func (p *Page) Evaluate(expression string) string { return p.evaluate(p.t, expression) }

// WaitForValue waits until the value of expression matches a regular expression.
func (p *Page) WaitForValue(expression, expectedPattern string) {
	p.t.Helper()
	require.EventuallyWithT(p.t, func(collect *assert.CollectT) {
		require.Regexp(collect, expectedPattern, p.evaluate(collect, expression))
	}, waitTimeout, retryInterval, expression)
}

// WaitForText waits until a visible element's text matches, with each run of white space as one space.
func (p *Page) WaitForText(selector, expectedPattern string) {
	p.t.Helper()
	p.WaitForValue(fmt.Sprintf(`[...document.querySelectorAll(%q)].find((element) => element.checkVisibility()).innerText.replace(/\s+/g, " ").trim()`, selector), expectedPattern)
}

// SaveScreenshots captures the page at a desktop's width and a phone's, if the -screenshots flag is set.
func (p *Page) SaveScreenshots(name string) {
	if *screenshotDirectory == "" {
		return
	}
	for _, width := range []int64{390, 1400} {
		p.Run(chromedp.EmulateViewport(width, 800))
		time.Sleep(2500 * time.Millisecond) // The next sample draws the charts at this width.
		screenshot, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		require.NoError(p.t, err)
		require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", name, width)), screenshot, 0o644))
	}
}
