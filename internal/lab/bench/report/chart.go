package report

import (
	"fmt"
	"math"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// The plotting area of every chart, in SVG units. They share one time axis.
const chartLeft, chartRight, chartTop = 52.0, 1030.0, 22.0

// chart is ready for page.html to draw: all its numbers are coordinates.
type chart struct {
	Title, Note    string
	Left, Right    float64
	Top, Bottom    float64
	XTicks, YTicks []mark
	// Rules are labelled horizontal lines, and Faults vertical ones.
	Rules, Faults []mark
	Stalls        []band
	Lines         []line
	Dots          []dot
	Legend        []line

	until   workload.Millis
	ceiling float64
}

type mark struct {
	At          float64
	Label, Hint string
}

type band struct{ From, Width float64 }

type line struct{ Class, Name, Path string }

type dot struct {
	X, Y        float64
	Class, Hint string
}

// point is a value at a time. NaN leaves a gap, and +Inf runs along the top.
type point struct {
	at    workload.Millis
	value float64
}

// newChart draws the axes, for values up to highest, and marks the faults.
func (r *Report) newChart(title, note string, height, highest float64) *chart {
	c := &chart{Title: title, Note: note, Left: chartLeft, Right: chartRight, Top: chartTop, Bottom: chartTop + height, until: max(r.end, 1000)}
	step := roundStep(max(highest, 1) / (height / 45))
	c.ceiling = step * math.Ceil(max(highest, 1)/step)
	for value := 0.0; value <= c.ceiling; value += step {
		c.YTicks = append(c.YTicks, mark{At: c.y(value), Label: thousands(value)})
	}
	for at, step := workload.Millis(0), workload.Millis(1000*roundStep(float64(c.until)/12_000)); at <= c.until; at += step {
		c.XTicks = append(c.XTicks, mark{At: c.x(at), Label: fmt.Sprintf("%d s", at/1000)})
	}
	for index, fault := range r.Summary.Faults {
		if index > 0 && fault.At == r.Summary.Faults[index-1].At {
			c.Faults[len(c.Faults)-1].Hint += "; " + fault.Description
		} else {
			c.Faults = append(c.Faults, mark{At: c.x(fault.At), Label: fmt.Sprint(index + 1), Hint: fault.Description})
		}
	}
	for _, stall := range r.Summary.Stalls {
		c.Stalls = append(c.Stalls, band{c.x(stall.From), round(c.x(workload.Millis(stall.Until))-c.x(stall.From), 1)})
	}
	return c
}

// roundStep returns the first of 1, 2, 5, 10, 20, … that is at least rough.
func roundStep(rough float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, step := range []float64{power, 2 * power, 5 * power} {
			if step >= rough {
				return step
			}
		}
	}
}

func (c *chart) x(at workload.Millis) float64 {
	return round(c.Left+(c.Right-c.Left)*min(1, float64(at)/float64(c.until)), 1)
}

func (c *chart) y(value float64) float64 {
	return round(c.Bottom-(c.Bottom-c.Top)*min(1, value/c.ceiling), 1)
}

func (c *chart) rule(value float64, label string) {
	c.Rules = append(c.Rules, mark{At: c.y(value), Label: label})
}

func (c *chart) plot(class, name string, points []point) {
	var path strings.Builder
	pen := 'M'
	for _, point := range points {
		if math.IsNaN(point.value) {
			pen = 'M'
			continue
		}
		// "h0" is a stroke of no length, which makes a point with no neighbours visible.
		fmt.Fprintf(&path, "%c%g %gh0", pen, c.x(point.at), c.y(point.value))
		pen = 'L'
	}
	c.Lines = append(c.Lines, line{class, name, path.String()})
	c.Legend = append(c.Legend, line{Class: class, Name: name})
}

// highest returns the greatest value of the points, ignoring gaps and infinities.
func highest(points []point) (value float64) {
	for _, point := range points {
		if point.value > value && !math.IsInf(point.value, 0) {
			value = point.value
		}
	}
	return value
}

func thousands(value float64) string {
	digits := fmt.Sprintf("%.0f", value)
	for comma := len(digits) - 3; comma > 0; comma -= 3 {
		digits = digits[:comma] + "," + digits[comma:]
	}
	return digits
}
