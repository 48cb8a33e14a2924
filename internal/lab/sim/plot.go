package sim

import (
	"bytes"
	"fmt"
	"html"
	"time"
)

// The plot's layout, in pixels.
const (
	plotWidth  = 860
	plotTop    = 84
	rowHeight  = 19
	groupGap   = 10
	axisLeft   = 270
	axisLength = 440
)

// bars are drawn over one another, the longest first.
var bars = []struct {
	name, colour string
	of           func(Summary) time.Duration
}{
	{"worst", "#bcd7ee", func(s Summary) time.Duration { return s.Worst }},
	{"p99", "#4f93c9", func(s Summary) time.Duration { return s.P99 }},
	{"median", "#17456e", func(s Summary) time.Duration { return s.Median }},
}

func along(wait time.Duration) int { return int(axisLength * min(wait, promisedWait) / promisedWait) }

// Plot draws a sweep as an SVG image.
func Plot(title string, variants []Variant) []byte {
	var rows bytes.Buffer
	y := plotTop
	for i, variant := range variants {
		if i == 0 || variant.Group != variants[i-1].Group {
			y += groupGap
			fmt.Fprintf(&rows, `<text x="16" y="%d" font-weight="bold">%s</text>`+"\n", y+12, html.EscapeString(variant.Group))
		}
		plotRow(&rows, y, variant)
		y += rowHeight
	}
	var out bytes.Buffer
	fmt.Fprintf(&out, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12" fill="#222">`+"\n", plotWidth, y+32)
	fmt.Fprintf(&out, `<rect width="100%%" height="100%%" fill="white"/><text x="16" y="26" font-size="15" font-weight="bold">%s</text>`+"\n", html.EscapeString(title))
	plotAxis(&out, y)
	rows.WriteTo(&out)
	out.WriteString("</svg>\n")
	return out.Bytes()
}

func plotAxis(out *bytes.Buffer, bottom int) {
	for i, bar := range bars {
		x := axisLeft + 80*(len(bars)-1-i)
		fmt.Fprintf(out, `<rect x="%d" y="42" width="14" height="12" fill="%s"/><text x="%d" y="52">%s</text>`+"\n", x, bar.colour, x+19, bar.name)
	}
	for wait := time.Duration(0); wait <= promisedWait; wait += 2 * time.Second {
		x := axisLeft + along(wait)
		fmt.Fprintf(out, `<path d="M%d %dV%d" stroke="#ddd"/>`, x, plotTop, bottom)
		for _, y := range []int{plotTop - 6, bottom + 16} {
			fmt.Fprintf(out, `<text x="%d" y="%d" text-anchor="middle">%.0f s</text>`+"\n", x, y, wait.Seconds())
		}
	}
	fmt.Fprintf(out, `<g text-anchor="end"><text x="%d" y="%d">p99</text><text x="%d" y="%d">worst</text></g>`+"\n",
		plotWidth-80, plotTop-6, plotWidth-20, plotTop-6)
}

func plotRow(out *bytes.Buffer, y int, variant Variant) {
	name, weight := html.EscapeString(variant.Name), "normal"
	if variant.Chosen {
		name, weight = "default: "+name, "bold"
	}
	fmt.Fprintf(out, `<g text-anchor="end" font-weight="%s"><text x="%d" y="%d">%s</text>`, weight, axisLeft-8, y+12, name)
	for _, bar := range bars {
		fmt.Fprintf(out, `<rect x="%d" y="%d" width="%d" height="14" fill="%s"/>`, axisLeft, y+1, along(bar.of(variant.Summary)), bar.colour)
	}
	if variant.Worst > promisedWait { // An arrow says that the bar goes on.
		fmt.Fprintf(out, `<path d="M%d %dl10 7l-10 7z" fill="#c0392b"/>`, axisLeft+axisLength+2, y+1)
	}
	fmt.Fprintf(out, `<text x="%d" y="%d">%.1f s</text><text x="%d" y="%d">%.1f s</text></g>`+"\n",
		plotWidth-80, y+12, variant.P99.Seconds(), plotWidth-20, y+12, variant.Worst.Seconds())
}
