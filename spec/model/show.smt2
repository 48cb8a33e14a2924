; Prints the run just found in the small network. A group says for each of v1 to v4 whether it belongs.
(get-value ((stake v1) (stake v2) (stake v3) (stake v4) faulty))
(get-value ((parent b1) (height b1) (iteration b1) (signers Ratify b1) (signers Attest b1) (signers Seal b1)))
(get-value ((parent b2) (height b2) (iteration b2) (signers Ratify b2) (signers Attest b2) (signers Seal b2)))
(get-value ((parent b3) (height b3) (iteration b3) (signers Ratify b3) (signers Attest b3) (signers Seal b3)))
(get-value ((parent b4) (height b4) (iteration b4) (signers Ratify b4) (signers Attest b4) (signers Seal b4)))
(get-value ((parent b5) (height b5) (iteration b5) (signers Ratify b5) (signers Attest b5) (signers Seal b5)))
