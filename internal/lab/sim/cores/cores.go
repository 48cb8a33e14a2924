// Package cores shares a simulated computer's processors among the programs that run on it.
//
// There are two schedulers, as under a real validator. Go's gives each program a few slots (GOMAXPROCS), for which
// its threads queue, and takes a slot away after 10 ms. The kernel's shares the cores equally among all threads that
// have a slot. So on two cores with six such threads, a millisecond of work takes three.
// Programs that have lowered their priority get smaller shares.
package cores

import (
	"math"
	"slices"
	"time"
)

// timeSlice is how long a thread keeps its slot while others of its program wait.
const timeSlice = 10 * time.Millisecond

// mostSaved is the unused processor time that a program with a limit may keep for later, as under the bench.
const mostSaved = 20 * time.Millisecond

// A Priority is a program's standing with the kernel.
type Priority int

// The priorities, from the highest.
const (
	Usual Priority = iota
	// Nice2 is that of a ledger node, and Nice8 that of its background jobs.
	Nice2
	Nice8
	priorities
)

// weights are Linux's.
var weights = [priorities]float64{1024, 655, 172}

// A Clock is simulated time.
type Clock interface {
	Now() time.Duration
	At(when time.Duration, do func())
}

// A Computer has cores, and runs programs.
type Computer struct {
	clock    Clock
	cores    int
	slowness float64

	running []*Thread
	// counts has how many running threads there are of each priority.
	counts [priorities]int
	// progress is how much work a thread of each priority would have done by updatedAt, had it always been running.
	progress  [priorities]float64
	updatedAt time.Duration
	busy      time.Duration
	// alarm is the earliest call of ring that is due, or zero.
	alarm   time.Duration
	ring    func()
	ringing bool
}

// NewComputer returns a computer whose cores take slowness seconds for a second of work.
func NewComputer(clock Clock, cores int, slowness float64) *Computer {
	c := &Computer{clock: clock, cores: cores, slowness: slowness}
	c.ring = c.finishWhatIsDue
	return c
}

// Busy returns the time that its cores have worked, on average.
func (c *Computer) Busy() time.Duration {
	c.update()
	return c.busy / time.Duration(c.cores)
}

// Slowness returns the slowness that NewComputer was given.
func (c *Computer) Slowness() float64 { return c.slowness }

// stretches returns, for each priority, how long a nanosecond of a running thread's work takes just now. No thread
// can use more than a core, and what it leaves goes to the lower priorities.
func (c *Computer) stretches() (stretches [priorities]float64) {
	cores, weight := float64(c.cores), 0.0
	for priority, count := range c.counts {
		weight += weights[priority] * float64(count)
	}
	for priority, count := range c.counts {
		stretches[priority] = c.slowness
		if crowding := weight / weights[priority] / cores; crowding > 1 {
			stretches[priority] *= crowding
		} else {
			cores, weight = cores-float64(count), weight-weights[priority]*float64(count)
		}
	}
	return stretches
}

// update brings progress and busy up to the present. It must come before any change in which threads are running.
func (c *Computer) update() {
	passed := c.clock.Now() - c.updatedAt
	c.updatedAt += passed
	c.busy += passed * time.Duration(min(len(c.running), c.cores))
	for priority, stretch := range c.stretches() {
		c.progress[priority] += float64(passed) / stretch
	}
}

// run gives a thread the cores until its work or its slice ends.
func (c *Computer) run(t *Thread) {
	if t.program.holdsBack(t) {
		return
	}
	c.update()
	part := min(t.left, t.sliceLeft)
	t.program.drawOnLimit(part)
	t.part, t.beganAt, t.priority = part, c.updatedAt, max(t.Priority, t.program.priority)
	t.left, t.sliceLeft, t.endsAt = t.left-part, t.sliceLeft-part, c.progress[t.priority]+float64(part)
	c.counts[t.priority]++
	c.running = append(c.running, t)
	c.setAlarm()
}

// next returns the place of the thread that will finish first, and how long that will take.
func (c *Computer) next() (place int, wait time.Duration) {
	stretches, least := c.stretches(), math.Inf(1)
	for index, t := range c.running {
		if left := (t.endsAt - c.progress[t.priority]) * stretches[t.priority]; left < least {
			place, least = index, left
		}
	}
	return place, time.Duration(math.Round(least))
}

func (c *Computer) setAlarm() {
	if c.ringing || len(c.running) == 0 {
		return
	}
	_, wait := c.next()
	if due := c.updatedAt + max(wait, 1); c.alarm == 0 || due < c.alarm {
		c.alarm = due
		c.clock.At(due, c.ring)
	}
}

func (c *Computer) finishWhatIsDue() {
	if c.clock.Now() != c.alarm {
		return // An earlier alarm has taken this one's place.
	}
	c.update()
	c.alarm, c.ringing = 0, true
	for len(c.running) > 0 {
		place, wait := c.next()
		if wait > 0 {
			break
		}
		t := c.running[place]
		c.running = slices.Delete(c.running, place, place+1)
		c.counts[t.priority]--
		t.stop()
	}
	c.ringing = false
	c.setAlarm()
}

// A Program is a process of the operating system.
type Program struct {
	computer *Computer
	priority Priority
	// slots is how many threads the program may run at once, and free is how many of those slots no thread has.
	slots, free int
	waiting     []*Thread
	killed      bool
	// asked is all the work that its threads have been given.
	asked time.Duration
	// ran is how long its threads have had a core, and waited how long they have had a slot but no core.
	ran, waited time.Duration
	// limit is how many cores the program may use, or zero for any number. paidAt is when the limit will have allowed
	// for all the work begun so far. No more work begins before then.
	limit  float64
	paidAt time.Duration
}

// Limit holds it to so many cores on average. Zero lifts the limit.
func (p *Program) Limit(cores float64) { p.limit, p.paidAt = cores, p.computer.clock.Now() }

// holdsBack reports whether the program is over its limit, and if so runs the thread later.
func (p *Program) holdsBack(t *Thread) bool {
	clock := p.computer.clock
	if p.paidAt <= clock.Now() {
		return false
	}
	clock.At(p.paidAt, func() {
		if !p.killed {
			p.computer.run(t)
		}
	})
	return true
}

func (p *Program) drawOnLimit(work time.Duration) {
	if p.limit > 0 {
		earliest := p.computer.clock.Now() - time.Duration(float64(mostSaved)/p.limit)
		p.paidAt = max(p.paidAt, earliest) + time.Duration(float64(work)*p.computer.slowness/p.limit)
	}
}

// Usage returns how long the program's threads have had a core, and how long they have waited for one, as a kernel
// would say. Work that is under way counts once its slice has ended.
func (p *Program) Usage() (ran, waited time.Duration) { return p.ran, p.waited }

// Start returns a program that runs at most so many threads at once.
func (c *Computer) Start(slots int) *Program { return &Program{computer: c, slots: slots, free: slots} }

// IsWorking reports whether any of its threads has work.
func (p *Program) IsWorking() bool { return p.free < p.slots }

// Worked returns the processor time that its threads have been given to do, on its computer.
func (p *Program) Worked() time.Duration {
	return time.Duration(float64(p.asked) * p.computer.slowness)
}

// Kill abandons all of its work, and any that it is given later.
func (p *Program) Kill() {
	c := p.computer
	c.update()
	p.killed, p.waiting = true, nil
	c.running = slices.DeleteFunc(c.running, func(t *Thread) bool {
		if t.program == p {
			c.counts[t.priority]--
		}
		return t.program == p
	})
	c.setAlarm()
}

// Yield lowers the program's priority from its next work on, and lets it run so many more threads at once.
func (p *Program) Yield(priority Priority, slots int) {
	p.priority, p.slots, p.free = priority, p.slots+slots, p.free+slots
}

func (p *Program) schedule() {
	for p.free > 0 && len(p.waiting) > 0 {
		t := p.waiting[0]
		p.waiting, p.free = slices.Delete(p.waiting, 0, 1), p.free-1
		t.sliceLeft = timeSlice
		p.computer.run(t)
	}
}

// A Thread does one piece of work at a time.
type Thread struct {
	// Priority counts in place of its program's, if it is lower.
	Priority Priority

	program *Program
	// priority is the one at which it is running.
	priority Priority
	// then is nil while it has no work.
	then            func()
	left, sliceLeft time.Duration
	endsAt          float64
	// part is the work that it has been running since beganAt.
	part, beganAt time.Duration
	// stopping is set while it is between two pieces of work, and still has its slot.
	stopping bool
}

// NewThread returns a thread that has no work.
func (p *Program) NewThread() *Thread { return &Thread{program: p} }

// Run spends processor time on the thread, and then calls then, though never before Run has returned. If then runs
// more work, the thread keeps its slot for the rest of its slice. The thread must have no other work.
func (t *Thread) Run(work time.Duration, then func()) {
	t.left, t.then = work, then
	t.program.asked += work
	if p := t.program; !t.stopping && !p.killed {
		p.waiting = append(p.waiting, t)
		p.schedule()
	}
}

// stop is called at the end of its work or of its slice.
func (t *Thread) stop() {
	p := t.program
	ran := time.Duration(float64(t.part) * p.computer.slowness)
	p.ran, p.waited = p.ran+ran, p.waited+max(0, p.computer.updatedAt-t.beganAt-ran)
	if then := t.then; t.left == 0 {
		t.then, t.stopping = nil, true
		then()
		t.stopping = false
	}
	switch {
	case p.killed:
		return
	case t.then != nil && t.sliceLeft > 0:
		p.computer.run(t)
		return
	case t.then != nil:
		p.waiting = append(p.waiting, t)
	}
	p.free++
	p.schedule()
}

// A Queue is a thread that takes its work in the order in which it was given.
type Queue struct {
	thread *Thread
	tasks  []task
	finish func()
}

type task struct {
	work time.Duration
	then func()
}

// NewQueue returns an empty queue.
func (p *Program) NewQueue() *Queue {
	q := &Queue{thread: p.NewThread()}
	q.finish = q.finishFirst
	return q
}

// Run is Thread.Run, once all earlier work is done.
func (q *Queue) Run(work time.Duration, then func()) {
	if q.tasks = append(q.tasks, task{work, then}); len(q.tasks) == 1 {
		q.thread.Run(work, q.finish)
	}
}

func (q *Queue) finishFirst() {
	q.tasks[0].then()
	q.tasks[0] = task{}
	if len(q.tasks) == 1 {
		q.tasks = q.tasks[:0]
		return
	}
	q.tasks = q.tasks[1:]
	q.thread.Run(q.tasks[0].work, q.finish)
}
