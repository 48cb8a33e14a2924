; Prints the run just found among the small tables.
(get-value ((parent b1) (iteration b1) (voters b1) (next b1) (signers Ratify b1) (signers Attest b1) (signers Seal b1)))
(get-value ((parent b2) (iteration b2) (voters b2) (next b2) (signers Ratify b2) (signers Attest b2) (signers Seal b2)))
(get-value ((parent b3) (iteration b3) (voters b3) (next b3) (signers Ratify b3) (signers Attest b3) (signers Seal b3)))
(get-value ((parent b4) (iteration b4) (voters b4) (next b4) (signers Ratify b4) (signers Attest b4) (signers Seal b4)))
(get-value ((parent b5) (iteration b5) (voters b5) (next b5) (signers Ratify b5) (signers Attest b5) (signers Seal b5)))
(get-value ((parent b6) (iteration b6) (voters b6) (next b6) (signers Ratify b6) (signers Attest b6) (signers Seal b6)))
(get-value ((parent b7) (iteration b7) (voters b7) (next b7) (signers Ratify b7) (signers Attest b7) (signers Seal b7)))
