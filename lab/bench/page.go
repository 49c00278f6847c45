package bench

import (
	"embed"
	"errors"
	"fmt"
	"html/template"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"example.com/relay/lab/audit"
)

//go:embed *.html
var pageTexts embed.FS

var pages = sync.OnceValue(func() *template.Template { return template.Must(template.ParseFS(pageTexts, "*.html")) })

func writePage(path, name string, data any) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(pages().ExecuteTemplate(file, name, data), file.Close())
}

// plotWidth and plotHeight are the size of a chart's plot, in the units of its SVG.
const plotWidth, plotHeight = 900.0, 180.0

// A page is report.html: the report, with its series drawn.
type page struct {
	*Report
	Charts  []chart
	Times   []tick
	Spans   []span
	Margin  float64 // Above each plot, for the faults' labels.
	Height  float64
	Shade   float64 // The opacity of a span, low enough for all that overlap.
	seconds float64
}

type chart struct {
	Title  string
	Ticks  []tick
	Shapes []shape
}

type shape struct{ Name, Class, Path string }

type tick struct {
	At    float64
	Label string
}

// A span is a stretch of time to mark. Spans that overlap get lanes of their own.
type span struct {
	Label, What, Class string
	From, To           float64 // In seconds.
	X, Width, Y        float64
}

func (r *Report) writePage(folder string) error {
	p := &page{Report: r, seconds: float64(max(len(r.Series), 1))}
	for t, step := 0.0, max(1, roundUp(p.seconds/12)); t <= p.seconds; t += step {
		p.Times = append(p.Times, tick{p.x(t), fmt.Sprint(t, " s")})
	}
	p.markFaults()
	p.Charts = []chart{p.latency(), p.outcomes()}
	return writePage(filepath.Join(folder, pageFile), "page.html", p)
}

// write writes a search's record, and the same as a page.
func (s *Search) write(folder string) error {
	p := struct {
		*Search
		Latencies, Rates []tick
		Points           []shape
	}{Search: s}
	fastest, slowest := 0.0, 0.0
	for _, t := range s.Trials {
		fastest, slowest = max(fastest, float64(t.Rate)), max(slowest, t.P99MS)
	}
	step := roundUp(fastest / 8)
	x := func(rate float64) float64 { return round(plotWidth * rate / (step * math.Ceil(fastest/step))) }
	for rate := 0.0; rate < fastest+step; rate += step {
		p.Rates = append(p.Rates, tick{x(rate), fmt.Sprintf("%.4g M/h", rate/1e6)})
	}
	y, ticks := latencyScale(1, slowest)
	p.Latencies = ticks
	for _, t := range s.Trials {
		point := shape{Name: t.Folder, Class: "refunded", Path: fmt.Sprintf("M%v %vm-5 0l5 5l5-5l-5-5z", x(float64(t.Rate)), y(t.P99MS))}
		if t.Passed {
			point.Class = "paid"
		}
		p.Points = append(p.Points, point)
	}
	return errors.Join(writeJSON(filepath.Join(folder, searchFile), s), writePage(filepath.Join(folder, searchPageFile), "toprate.html", p))
}

func (p *page) x(seconds float64) float64 {
	return round(plotWidth * min(max(seconds/p.seconds, 0), 1))
}

// roundUp returns the first of 1, 2, 5, 10, 20 and so on that is at least x.
func roundUp(x float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(x)))
	for _, n := range []float64{1, 2, 5} {
		if n*unit >= x {
			return n * unit
		}
	}
	return 10 * unit
}

func (p *page) markFaults() {
	const laneHeight, labelWidth = 15, 16
	var lanes []float64 // Where each is free from.
	mark := func(s span) {
		s.X, s.Width = p.x(s.From), max(p.x(s.To)-p.x(s.From), 1)
		lane := 0
		for lane < len(lanes) && lanes[lane] > s.X {
			lane++
		}
		if lane == len(lanes) {
			lanes = append(lanes, 0)
		}
		lanes[lane], s.Y = s.X+max(s.Width, labelWidth), -laneHeight*float64(lane+1)
		p.Spans = append(p.Spans, s)
	}
	for _, f := range p.Faults {
		what := f.Do + " " + strings.Join(f.Nodes, ", ")
		mark(span{Label: fmt.Sprint(f.Event), What: what, Class: "fault",
			From: f.From.Sub(p.Zero).Seconds(), To: f.To.Sub(p.Zero).Seconds()})
	}
	for _, window := range p.Excused {
		mark(span{Label: "E", What: "excused", Class: "excused",
			From: window[0].Duration().Seconds(), To: window[1].Duration().Seconds()})
	}
	p.Margin = laneHeight*float64(len(lanes)) + 10
	p.Height, p.Shade = p.Margin+plotHeight+22, round(min(0.1, 0.2/float64(len(lanes)+1)))
}

// latencyScale is logarithmic, since a fault can add three digits.
func latencyScale(lowMS, highMS float64) (y func(ms float64) float64, ticks []tick) {
	bottom, top := math.Floor(math.Log10(lowMS)), math.Ceil(math.Log10(max(highMS, 1000)))
	y = func(ms float64) float64 { return round(plotHeight * (top - math.Log10(max(ms, 1))) / (top - bottom)) }
	for power := bottom; power <= top; power++ {
		ms := math.Pow(10, power)
		label := fmt.Sprint(ms, " ms")
		if ms >= 1000 {
			label = fmt.Sprint(ms/1000, " s")
		}
		ticks = append(ticks, tick{y(ms), label})
	}
	return y, ticks
}

func (p *page) latency() chart {
	low, high := 10.0, 0.0
	for _, t := range p.Series {
		if t.Paid > 0 {
			low, high = min(low, max(t.P50MS, 1)), max(high, t.MaxMS)
		}
	}
	y, ticks := latencyScale(low, high)
	c := chart{Title: "Latency of the payments that were paid", Ticks: ticks}
	line := func(name string, of func(audit.Tally) float64) {
		var path strings.Builder
		for i, t := range p.Series {
			if t.Paid == 0 {
				continue
			}
			pen := "L"
			if i == 0 || p.Series[i-1].Paid == 0 {
				pen = "M"
			}
			fmt.Fprintf(&path, "%s%v %vh0", pen, p.x(float64(i)+0.5), y(of(t)))
		}
		c.Shapes = append(c.Shapes, shape{name, "line " + name, path.String()})
	}
	line("max", func(t audit.Tally) float64 { return t.MaxMS })
	line("p99", func(t audit.Tally) float64 { return t.P99MS })
	line("p50", func(t audit.Tally) float64 { return t.P50MS })
	return c
}

// outcomes has the failures at the bottom of each stack, where a few still show.
func (p *page) outcomes() chart {
	most := 1
	for _, t := range p.Series {
		most = max(most, t.Payments)
	}
	step := max(1, roundUp(float64(most)/5))
	top := step * math.Ceil(float64(most)/step)
	y := func(n float64) float64 { return round(plotHeight * (1 - n/top)) }
	c := chart{Title: "Outcomes, in payments a second"}
	for n := 0.0; n <= top; n += step {
		c.Ticks = append(c.Ticks, tick{y(n), fmt.Sprint(n)})
	}
	stack := func(name string, upTo func(audit.Tally) int) {
		var path strings.Builder
		for i, t := range p.Series {
			fmt.Fprintf(&path, "V%vH%v", y(float64(upTo(t))), p.x(float64(i+1)))
		}
		c.Shapes = append(c.Shapes, shape{name, name, fmt.Sprintf("M0 %v%sV%[1]vZ", plotHeight, &path)})
	}
	stack("paid", func(t audit.Tally) int { return t.Payments })
	stack("refused", func(t audit.Tally) int { return t.Split + t.Refunded + t.Refused })
	stack("refunded", func(t audit.Tally) int { return t.Split + t.Refunded })
	stack("split", func(t audit.Tally) int { return t.Split })
	return c
}
