package curvelanes

import "slices"

// The curve is -x² + y² = 1 + dx²y². The formulas are those of RFC 8032, section 5.1, and hold for any two points.

var (
	one            = constant("1")
	curveD         = constant("37095705934669439343138083508754565189542113879843219016388785533085940283555")
	twiceD         = constant("16295367250680780974490674513165176452449235426866156013048779062215315747161")
	rootOfMinusOne = constant("19681161376707505956807079304988542015446066515923890162744021073123829784752")
)

// A point is one in each lane, in extended coordinates.
type point struct{ x, y, z, t element }

// An addend is a point that is ready to be added: y + x, y - x, 2z and 2dt.
type addend struct{ sum, difference, z, t element }

func (p *point) addend() (a addend) {
	sumAndDifference(&a.sum, &a.difference, &p.y, &p.x)
	a.z.double(&p.z)
	multiply(&a.t, &p.t, &twiceD)
	return a
}

func (p *point) add(other *addend) {
	sumAndDifference(&p.y, &p.x, &p.y, &p.x)
	multiply(&p.t, &p.t, &other.t)
	multiply(&p.z, &p.z, &other.z)
	multiply(&p.y, &p.y, &other.sum)
	multiply(&p.x, &p.x, &other.difference)
	var g element
	sumAndDifference(&g, &p.z, &p.z, &p.t)
	sumAndDifference(&p.y, &p.t, &p.y, &p.x)
	p.finish(&g)
}

func (p *point) double() {
	multiply(&p.t, &p.x, &p.y)
	multiply(&p.x, &p.x, &p.x)
	multiply(&p.y, &p.y, &p.y)
	multiply(&p.z, &p.z, &p.z)
	var g element
	p.t.double(&p.t)
	sumAndDifference(&p.y, &g, &p.y, &p.x)
	p.z.double(&p.z)
	sumAndDifference(&p.x, &p.z, &p.z, &g)
	p.finish(&g)
}

// finish is the last step of both formulas. It finds their E in t, their F in z and their H in y.
func (p *point) finish(g *element) {
	multiply(&p.x, &p.t, &p.z)
	multiply(&p.t, &p.t, &p.y)
	multiply(&p.z, &p.z, g)
	multiply(&p.y, &p.y, g)
}

// shiftAndAdd makes p into 2^bits p + other.
func (p *point) shiftAndAdd(bits int, other *point) {
	for range bits {
		p.double()
	}
	p.add(new(other.addend()))
}

// moveDown gives each lane the point that is so many lanes above it, round the end.
func (p *point) moveDown(by int) {
	var choices [lanes]uint64
	for lane := range choices {
		choices[lane] = uint64(lane + by)
	}
	for _, e := range [...]*element{&p.x, &p.y, &p.z, &p.t} {
		pick(e, e, e, &choices)
	}
}

// decode returns the points eight at a time, and whether all are on the curve. Like ZIP-215 it takes a y that is not
// reduced, and an x of zero with either sign. Lanes that are left over have a y of zero, which is on the curve.
func decode(encoded [][32]byte) (points []point, valid bool) {
	points = make([]point, 0, (len(encoded)+lanes-1)/lanes)
	for some := range slices.Chunk(encoded, len(together{})*lanes) {
		first := len(points)
		points = points[:first+(len(some)+lanes-1)/lanes]
		for i := range some {
			points[first+i/lanes].y.setBytes(i%lanes, &some[i])
		}
		if !findX(points[first:]) {
			return nil, false
		}
	}
	for i := range encoded {
		if x := &points[i/lanes].x; x.reduced(i % lanes)[0]&1 != uint64(encoded[i][31]>>7) {
			x.negateLane(i % lanes)
		}
	}
	for i := range points {
		p := &points[i]
		p.z = one
		multiply(&p.t, &p.x, &p.y)
	}
	return points, true
}

// findX gives a few points an x that goes with their y, and reports whether all have one. That is a root of u/v, where
// u is y² - 1 and v is dy² + 1. If there is one, it is u (uv)^((p-5)/8), perhaps times the root of -1.
func findX(points []point) bool {
	var u, v, power together
	for i := range points {
		var square, unused element
		multiply(&square, &points[i].y, &points[i].y)
		sumAndDifference(&unused, &u[i], &square, &one)
		multiply(&square, &square, &curveD)
		sumAndDifference(&v[i], &unused, &square, &one)
		multiply(&power[i], &u[i], &v[i])
	}
	power.raiseForRoot(len(points))
	for i := range points {
		var plusU, minusU, turned element
		x := &points[i].x
		multiply(x, &u[i], &power[i])
		multiply(&turned, x, &rootOfMinusOne)
		multiply(&plusU, x, x)
		multiply(&plusU, &plusU, &v[i])
		sumAndDifference(&plusU, &minusU, &plusU, &u[i])
		for lane := range lanes {
			switch {
			case minusU.reduced(lane) == limbs{}:
			case plusU.reduced(lane) == limbs{}:
				x.setLane(lane, &turned, lane)
			default:
				return false
			}
		}
	}
	return true
}
