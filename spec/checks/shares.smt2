; What the relays' share of stake buys. They have the ledger nodes, and a Check or Execute certificate needs
; over half of the relays' stake, and at least some floor of all stake. All stake is 1,
; and any group of signers splits it into these sums. A relay is gone if it is offline, has lost its disk, or has a
; ledger node that is down or slow.

(declare-const live-signers Real)   (declare-const live-others Real)   ; honest relays
(declare-const gone-signers Real)   (declare-const gone-others Real)   ; honest relays
(declare-const faulty-signers Real) (declare-const faulty-others Real) ; relays
(declare-const leaf-signers Real)   (declare-const leaf-others Real)   ; honest
(declare-const faulty-leaves Real)                                     ; they sign anything
(assert (and (>= live-signers 0) (>= gone-signers 0) (>= faulty-signers 0) (>= leaf-signers 0)
             (>= live-others 0) (>= gone-others 0) (>= faulty-others 0) (>= leaf-others 0) (>= faulty-leaves 0)))

(define-fun live () Real (+ live-signers live-others))
(define-fun gone () Real (+ gone-signers gone-others))
(define-fun faulty () Real (+ faulty-signers faulty-others faulty-leaves))
(define-fun relays () Real (+ live gone faulty-signers faulty-others))
(define-fun signers () Real (+ live-signers gone-signers faulty-signers leaf-signers faulty-leaves))
(assert (= (+ relays leaf-signers leaf-others faulty-leaves) 1))

; The floor is check_stake_percent, and from protocol version 4 on at least 37%. Before that it is the stake of the core
; relays, less a third. Either way it is over a third, and relays are added until they hold it and another third.
(declare-const floor Real)
(assert (and (> floor (/ 1 3)) (>= relays (+ floor (/ 1 3)))))

; Over half is half and one unit of stake. The unit is so small that it fits in the relays' excess over two-thirds.
(declare-const unit Real)
(assert (and (> unit 0) (<= unit (- (/ relays 2) (/ 1 3)))))
(define-fun over-half () Real (+ (/ relays 2) unit))
(define-fun check-share () Real (ite (> floor over-half) floor over-half))

(echo "proved: a third of stake may always be gone")
(push) (assert (< (- relays check-share) (/ 1 3))) (check-sat) (pop)

(echo "proved: with relays of 75%, a certificate can be made with 30% away and 7.4% more down")
(push) (assert (and (= floor 0.37) (= relays 0.75) (< unit 0.001) (<= (+ faulty gone) 0.374) (< live check-share))) (check-sat) (pop)

(echo "found: with the fewest relays, 30% away and 3.4% more down leave too few")
(push) (assert (and (= floor 0.37) (= relays (+ floor (/ 1 3))) (= faulty 0) (= gone 0.334) (< live check-share))) (check-sat) (pop)

(echo "proved: no share that is over half of the ledger nodes' stake can do without half of them")
(push) (declare-const any Real) (assert (and (> any (/ relays 2)) (>= gone (/ relays 2)) (>= live any))) (check-sat) (pop)

(push)
  (assert (< (+ faulty gone) (/ 1 3)))

  ; A relay saves the list of a block's batches when it ratifies the block.
  (echo "proved: with under a third faulty or gone, every quorum has a live honest relay")
  (push) (assert (and (> signers (/ 2 3)) (= live-signers 0))) (check-sat) (pop)

  (echo "proved: with under a third faulty or gone, the other ledger nodes can make a certificate")
  (push) (assert (< live check-share)) (check-sat) (pop)
(pop)

; Two certificates have 2 x check-share - relays in common. So two builds get one each only if that much signs for both.
(echo "proved: a certificate has over half of all ledger nodes' stake")
(push) (assert (<= check-share (/ relays 2))) (check-sat) (pop)

(echo "found: but what two certificates have in common may all be faulty")
(push) (assert (and (< faulty (/ 1 3)) (>= faulty-signers (- (* 2 check-share) relays)))) (check-sat) (pop)

; From here on the signers are those of a Check certificate. An honest leaf has no ledger node, and signs none.
(assert (and (= leaf-signers 0) (>= signers check-share)))

(echo "proved: with under a third faulty or gone, a live honest ledger node signed every Check certificate")
(push) (assert (and (< (+ faulty gone) (/ 1 3)) (= live-signers 0))) (check-sat) (pop)

(echo "proved: a block's contents outlast any faulty stake and lost disks that together are under the certificate's share")
(push) (assert (and (< (+ faulty gone) check-share) (= live-signers 0))) (check-sat) (pop)

(echo "found: where relays hold 75%, a faulty 33% and lost disks of 4.6% leave no copy")
(push) (assert (and (= relays 0.75) (= faulty 0.33) (= floor 0.37) (= gone 0.046) (= live-signers 0))) (check-sat) (pop)

; Beyond the promise. To forge is to make a certificate that no honest ledger node signed.
(assert (= 0 live-signers gone-signers))

(echo "proved: forging takes the whole of the certificate's share")
(push) (assert (< faulty check-share)) (check-sat) (pop)

(echo "found: where relays hold 75%, 37.6% forges")
(push) (assert (and (= relays 0.75) (= floor 0.37) (= faulty 0.376))) (check-sat) (pop)
