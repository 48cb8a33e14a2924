package adversary

import "github.com/tidewater-clearing/tidewater/internal/devnet/workload"

// Behaviours are the tactics of each behaviour that a workload's faults can name. They need no shared keys.
var Behaviours = map[workload.Behaviour][]Tactic{
	workload.Equivocate:    {Equivocate},
	workload.Censor:        {OmitNewest, serveNoBatches, dropSubmissions},
	workload.Silent:        {ProposeNothing},
	workload.LieAndFlood:   {forgeSignatures, forgeHistory, forgeReceipts, flood},
	workload.Replay:        {replay},
	workload.DropVotes:     {WithholdVotes},
	workload.LieInRollCall: {LieInRolls, checkInWrongly, Backdate},
	workload.Stuff:         {Stuff},
	workload.Swamp:         {WithholdVotes, ForgeQuorums, ForgeCertificates},
	workload.Forge:         {forgeTransfer},
	workload.ForgeResults:  {forgeResults},
}
