package hashqueue

import "crypto/sha256"

// A Block is what SHA-256 takes in one step, which is as long as two digests.
type Block = [blockSize]byte

// Prefixed is a queue for messages of one byte and a block, such as the nodes of a tree. It reads them where they lie.
type Prefixed struct {
	Prefix byte

	blocks  [lanes]*Block
	digests [lanes]*Digest
	count   int
}

// Add takes a block, which the caller must leave alone until the next Flush. The digest is written by then. It may lie in
// this block or an earlier one.
func (p *Prefixed) Add(digest *Digest, block *Block) {
	p.digests[p.count], p.blocks[p.count] = digest, block
	if p.count++; p.count == lanes {
		p.Flush()
	}
}

// Flush writes the digests of all the messages so far.
func (p *Prefixed) Flush() {
	if p.count >= fewestTogether && hasLanes {
		for lane := p.count; lane < lanes; lane++ {
			p.digests[lane], p.blocks[lane] = p.digests[0], p.blocks[0]
		}
		hashPrefixedLanes(&p.digests, &p.blocks, uint32(p.Prefix))
	} else {
		message := [1 + blockSize]byte{p.Prefix}
		for lane, block := range p.blocks[:p.count] {
			copy(message[1:], block[:])
			*p.digests[lane] = sha256.Sum256(message[:])
		}
	}
	p.count = 0
}
