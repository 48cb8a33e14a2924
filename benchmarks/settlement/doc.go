// Package settlement has benchmarks of the settlement clock on the ledger alone: large days, and hostile members. Each
// plays one day, so run them with -benchtime 1x. journal/settlement-clock.md has their figures.
package settlement
