package client

import (
	"errors"
	"slices"
)

func (n Node) isObserver() bool {
	_, key, _ := parseAddress(n.Address)
	return key != nil
}

// keepToObservers drops the relays that would hand a desk receipts past its observer.
func (o *Options) keepToObservers() {
	if o.AlsoRelays || !slices.ContainsFunc(o.Nodes, Node.isObserver) {
		return
	}
	listed := len(o.Nodes)
	o.Nodes, o.OnlyNodes = slices.DeleteFunc(o.Nodes, func(n Node) bool { return !n.Own && !n.isObserver() }), true
	if len(o.Nodes) < listed && o.Warn != nil {
		o.Warn(errors.New("the relays are not used beside an observer, which would not check their receipts. Name it as your own, or what has no proof stays unconfirmed: see docs/observers.md"))
	}
}
