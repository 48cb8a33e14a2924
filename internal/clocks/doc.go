// Package clocks has all that a node does about wrong clocks. It assumes that honest clocks which are not slow hold a
// third of stake, and so do those which are not fast.
//
// Every process reads the time from a Steady, which leaves out the jumps of the machine's clock. A validator also has a
// Keeper, which corrects that time by polls of the others, and gives consensus a Span in which the true time is.
// Neither reads a real clock: package kernel has what they need of the operating system.
package clocks
