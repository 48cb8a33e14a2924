package netting

// A heapTop stands for a heap of units by a quantity, the smallest first. It is the index of a node, or zero if there is none.
type heapTop int32

// heaps keeps the nodes of many small heaps together. They are skew heaps.
type heaps struct {
	*meter
	nodes []heapNode
	free  heapTop
}

type heapNode struct {
	quantity    int64
	unit        int32
	left, right heapTop
}

func newHeaps(m *meter) heaps { return heaps{meter: m, nodes: make([]heapNode, 1)} }

// least returns the smallest quantity in a heap that is not empty.
func (h *heaps) least(of heapTop) int64 { return h.nodes[of].quantity }

func (h *heaps) push(onto *heapTop, quantity int64, unit int32) {
	node := h.free
	if node == 0 {
		node, h.nodes = heapTop(len(h.nodes)), append(h.nodes, heapNode{})
	}
	h.free, h.nodes[node] = h.nodes[node].left, heapNode{quantity: quantity, unit: unit}
	h.merge(onto, *onto, node)
}

func (h *heaps) pop(from *heapTop) (unit int32) {
	top := *from
	node := &h.nodes[top]
	h.merge(from, node.left, node.right)
	node.left, h.free = h.free, top
	return node.unit
}

// merge puts the later of two equal nodes first.
func (h *heaps) merge(into *heapTop, a, b heapTop) {
	for ; a != 0 && b != 0; h.spend(1) {
		if h.nodes[b].quantity <= h.nodes[a].quantity {
			a, b = b, a
		}
		node := &h.nodes[a]
		*into, into = a, &node.left
		a, node.right = node.right, node.left
	}
	h.spend(2)
	*into = a + b
}
