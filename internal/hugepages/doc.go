// Package hugepages has the kernel back Go's heap with pages of 2 MiB, even if its setting is madvise.
//
// A ledger is read all over, so with small pages nearly every miss of the cache also walks the page tables, and in a
// virtual machine two sets of them. That is a sixth of the time that a block takes: see journal/cheaper-rows.md.
package hugepages
