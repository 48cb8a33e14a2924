package devnet

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"

	"github.com/tidewater-clearing/tidewater/internal/csvfile"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
)

// Host is one machine of a network that spans many.
type Host struct {
	// Name is how the other machines reach it.
	Name   string
	Region string
	// Desks says that the machine sends transfers instead of running validators.
	Desks bool
}

// ReadHosts reads a CSV file with the columns host,region,runs, where runs is
// "validators" or "desks".
func ReadHosts(path string) ([]Host, error) {
	hosts, err := csvfile.CollectFile(path, []string{"host", "region", "runs"}, func(row *csvfile.Row) Host {
		if row.Word("host") == "" {
			row.Fail("host", "is not a name or address")
		}
		runs := row.Word("runs")
		if runs != "validators" && runs != "desks" {
			row.Fail("runs", "is neither validators nor desks")
		}
		return Host{Name: row.Word("host"), Region: row.Word("region"), Desks: runs == "desks"}
	})
	if err == nil && len(hosts) == 0 {
		return nil, fmt.Errorf("%s: lists no host", path)
	}
	return hosts, err
}

// spread returns each validator's host. Dealing a region's validators out in
// order of stake gives each of its hosts an equal share of the relays, which
// are the largest.
func spread(w *workload.Workload, hosts []Host) ([]int, error) {
	inRegion, dealt := map[string][]int{}, map[string]int{}
	for index, host := range hosts {
		if !host.Desks {
			inRegion[host.Region] = append(inRegion[host.Region], index)
		}
	}
	hostOf := make([]int, len(w.Validators))
	for _, validator := range w.LargestFirst() {
		region := w.Validators[validator].Region
		choices := inRegion[region]
		if len(choices) == 0 {
			return nil, fmt.Errorf("hosts: none runs validators in the region %q", region)
		}
		hostOf[validator] = choices[dealt[region]%len(choices)]
		dealt[region]++
	}
	return hostOf, nil
}

// All ports lie below those that systems hand to outgoing connections, since a restarted validator could otherwise find
// its own port taken by such a connection.
const (
	// portsEach is the number of a validator's ports: for peers, the API and administration. ledgerPortsEach is the
	// number of its ledger node's: for peers and administration.
	portsEach, ledgerPortsEach = 3, 2
	// With many machines, validator n's ports start at firstSharedPort + n*portsEach, and its ledger node's at
	// firstSharedLedgerPort + n*ledgerPortsEach.
	firstSharedPort, firstSharedLedgerPort = 7400, 3400
	// On one machine, ports are reserved in blocks between these two, lowest first,
	// since some systems hand out ports from 16384 up.
	firstLocalPort, lastPort = 10400, 32767
	portsPerBlock            = 100
	validatorsPerBlock       = (portsPerBlock - 1) / (portsEach + ledgerPortsEach)

	loopback = "127.0.0.1"
)

// site is where one validator runs.
type site struct {
	host, listensOn            string
	firstPort, firstLedgerPort int
	local                      bool
}

func hostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

func (s site) address(region string) config.Address {
	return config.Address{
		Peer: hostPort(s.host, s.firstPort), API: "https://" + hostPort(s.host, s.firstPort+1), Region: region, Ledger: hostPort(s.host, s.firstLedgerPort),
	}
}

func (s site) listen() config.Listen {
	return config.Listen{
		Peer:  hostPort(s.listensOn, s.firstPort),
		API:   hostPort(s.listensOn, s.firstPort+1),
		Admin: hostPort(loopback, s.firstPort+2),
	}
}

func (c *Cluster) place(options Options) ([]site, error) {
	if options.Hosts == nil {
		return c.placeHere(len(options.Workload.Validators), reserve)
	}
	if options.Host < 0 || options.Host >= len(options.Hosts) {
		return nil, fmt.Errorf("host: %d is not one of the %d hosts, which count from 0", options.Host, len(options.Hosts))
	}
	hostOf, err := spread(options.Workload, options.Hosts)
	sites := make([]site, len(hostOf))
	for validator, host := range hostOf {
		sites[validator] = site{
			host: options.Hosts[host].Name, listensOn: "0.0.0.0",
			firstPort: firstSharedPort + validator*portsEach, firstLedgerPort: sharedLedgerPort(validator, len(hostOf)), local: host == options.Host,
		}
	}
	return sites, err
}

// sharedLedgerPort returns the first port of a validator's ledger node, on a network of many machines. These ports lie
// below the validators' own. Those that don't fit there continue above the validators' last port.
func sharedLedgerPort(validator, validators int) int {
	port := firstSharedLedgerPort + validator*ledgerPortsEach
	if port+ledgerPortsEach > firstSharedPort {
		port += validators * portsEach
	}
	return port
}

func (c *Cluster) placeHere(validators int, reserve func(block int) (claim io.Closer, free bool)) ([]site, error) {
	var sites []site
	for block := firstLocalPort; block+portsPerBlock <= lastPort && len(sites) < validators; block += portsPerBlock {
		claim, free := reserve(block)
		if !free {
			continue
		}
		c.held = append(c.held, claim)
		for place := range min(validatorsPerBlock, validators-len(sites)) {
			first := block + place*(portsEach+ledgerPortsEach)
			sites = append(sites, site{host: loopback, listensOn: loopback, firstPort: first, firstLedgerPort: first + portsEach, local: true})
		}
	}
	if len(sites) < validators {
		return nil, errors.New("too few free ports on this machine")
	}
	return sites, nil
}

// ReservePorts claims the ports for one validator that is not part of any devnet, and returns the first port. Close
// claim to release them.
func ReservePorts() (first int, claim io.Closer, err error) {
	var c Cluster
	sites, err := c.placeHere(1, reserve)
	if err != nil {
		return 0, nil, err
	}
	return sites[0].firstPort, c.held[0], nil
}

// reserve claims a block of ports by listening on its last one. Other devnets
// then keep off the whole block, even while its validators are down.
func reserve(block int) (claim io.Closer, free bool) {
	last := block + portsPerBlock - 1
	claim, err := net.Listen("tcp", hostPort(loopback, last))
	if err != nil {
		return nil, false
	}
	for port := block; port < last; port++ {
		probe, err := net.Listen("tcp", hostPort(loopback, port))
		if err != nil {
			claim.Close()
			return nil, false
		}
		probe.Close()
	}
	return claim, true
}
