package report

import (
	"fmt"
	"html"
	"io"
	"math"
	"strings"
)

// The plot area, in SVG user units.
const (
	plotLeft, plotRight = 72.0, 836.0
	plotTop, plotBottom = 64.0, 330.0
	minPlottedMs        = 0.1
)

var plotLines = []struct {
	name, color string
	getValue    func(Interval) float64
}{
	{"start p50", "#0072b2", func(i Interval) float64 { return i.StartP50 }},
	{"start p99", "#d55e00", func(i Interval) float64 { return i.StartP99 }},
	{"overhead p99", "#009e73", func(i Interval) float64 { return i.OverheadP99 }},
	{"generator lag p99", "#999999", func(i Interval) float64 { return i.GeneratorLagP99 }},
}

// plot maps time linearly and latency logarithmically to the plot area.
type plot struct {
	strings.Builder
	durationMs, maxLatencyMs float64
}

func (p *plot) getX(atMs float64) float64 {
	return plotLeft + (plotRight-plotLeft)*atMs/p.durationMs
}

func (p *plot) getY(latencyMs float64) float64 {
	return plotBottom - (plotBottom-plotTop)*math.Log(max(latencyMs, minPlottedMs)/minPlottedMs)/math.Log(p.maxLatencyMs/minPlottedMs)
}

func (p *plot) drawText(x, y float64, anchor, color, text string) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
}

func (p *plot) drawAxes() {
	for latencyMs := minPlottedMs; latencyMs < 2*p.maxLatencyMs; latencyMs *= 10 {
		y := p.getY(latencyMs)
		fmt.Fprintf(p, `<path d="M%.1f %.1fH%.1f" stroke="#ddd"/>`+"\n", plotLeft, y, plotRight)
		p.drawText(plotLeft-6, y+4, "end", "#333", formatNumber(latencyMs)+" ms")
	}
	stepMs := 1000 * math.Ceil(p.durationMs/15_000)
	for atMs := 0.0; atMs <= p.durationMs; atMs += stepMs {
		p.drawText(p.getX(atMs), plotBottom+18, "middle", "#333", formatNumber(atMs/1000)+" s")
	}
	p.drawText((plotLeft+plotRight)/2, plotBottom+38, "middle", "#333", "scheduled send time, in intervals of 100 ms")
}

func (p *plot) drawMarker(atMs float64, label string) {
	x := p.getX(min(atMs, p.durationMs))
	fmt.Fprintf(p, `<path d="M%.1f %.1fV%.1f" stroke="#333" stroke-dasharray="4"/>`+"\n", x, plotTop, plotBottom)
	p.drawText(x, plotTop-5, "middle", "#333", label)
}

// WriteSVG plots the measured load's latency over time.
func (r *Report) WriteSVG(w io.Writer) error {
	p := &plot{durationMs: ToMilliseconds(max(r.Settings.Duration, seriesInterval)), maxLatencyMs: 100}
	for _, interval := range r.Series {
		for _, line := range plotLines {
			p.maxLatencyMs = max(p.maxLatencyMs, math.Pow(10, math.Ceil(math.Log10(max(line.getValue(interval), 1)))))
		}
	}
	p.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 860 380" font-family="sans-serif" font-size="12">` + "\n")
	p.WriteString(`<rect width="860" height="380" fill="white"/>` + "\n")
	main := r.Traffic[ClassMain]
	p.drawText(plotLeft, 18, "start", "black", fmt.Sprintf("%s: %d invocations on %d hosts, p99 start %.1f ms, p99 overhead %.1f ms, %.2f%% accepted at first try",
		r.Settings.Profile, main.OfferedCount, r.Usage.NodeCounts["host"], main.Start.P99, main.Overhead.P99, main.FirstTryPercent))
	p.drawAxes()
	for index, line := range plotLines {
		p.drawText(plotLeft+110*float64(index), 38, "start", line.color, "— "+line.name)
		fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, line.color)
		for _, interval := range r.Series {
			fmt.Fprintf(p, "%.1f,%.1f ", p.getX(interval.AtMs), p.getY(line.getValue(interval)))
		}
		p.WriteString("\"/>\n")
	}
	if r.Crash != nil {
		p.drawMarker(r.Crash.AtMs, r.Crash.Host+" killed")
	}
	if r.Deploy != nil {
		p.drawMarker(r.Deploy.AcknowledgedMs, "deploy")
	}
	p.WriteString("</svg>\n")
	_, err := io.WriteString(w, p.String())
	return err
}
