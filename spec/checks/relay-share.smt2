; What the relays' share of stake buys. All stake is 1, and any group of signers splits
; it into these sums. A relay is gone if it is offline, or has lost its disk.

(declare-const live-signers Real)   (declare-const live-others Real) ; honest relays
(declare-const gone-signers Real)   (declare-const gone-others Real) ; honest relays
(declare-const faulty-signers Real) (declare-const faulty-others Real) ; relays
(declare-const leaf-signers Real)   (declare-const leaf-others Real) ; honest or not
(assert (and (>= live-signers 0) (>= gone-signers 0) (>= faulty-signers 0) (>= leaf-signers 0)
             (>= live-others 0) (>= gone-others 0) (>= faulty-others 0) (>= leaf-others 0)))

(define-fun live () Real (+ live-signers live-others))
(define-fun gone () Real (+ gone-signers gone-others))
(define-fun faulty () Real (+ faulty-signers faulty-others))
(define-fun relays () Real (+ live gone faulty))
(define-fun leaves () Real (+ leaf-signers leaf-others))
(define-fun signers () Real (+ live-signers gone-signers faulty-signers leaf-signers))
(define-fun quorum ((weight Real)) Bool (> weight (/ 2 3)))
(define-fun over-a-third ((weight Real)) Bool (> weight (/ 1 3)))
(assert (and (= (+ relays leaves) 1) (quorum relays)))

(push)
  (assert (< (+ faulty gone) (/ 1 3)))

  (echo "proved: with under a third faulty or gone, every quorum has a live honest relay")
  (push) (assert (and (quorum signers) (= live-signers 0))) (check-sat) (pop)

  (echo "proved: with under a third faulty or gone, the other relays can make an Execute certificate")
  (push) (assert (not (over-a-third live))) (check-sat) (pop)
(pop)

; Beyond the promise. To forge is to have a block ratified that no honest relay signed.
(define-fun forged () Bool (and (quorum signers) (= 0 live-signers gone-signers)))

(echo "proved: forging takes faulty relays with more stake than the relays' share less a third")
(push) (assert (and forged (<= faulty (- relays (/ 1 3))))) (check-sat) (pop)

(echo "proved: that much is enough, for the Execute certificate and, with every leaf, for a quorum")
(push)
  (assert (> faulty (- relays (/ 1 3))))
  (assert (not (and (over-a-third faulty) (quorum (+ faulty leaves)))))
  (check-sat)
(pop)

(assert forged)

(echo "found: with 67% of stake in relays, 34% forges")
(push) (assert (and (= relays 0.67) (= faulty 0.34))) (check-sat) (pop)

(echo "proved: with 75% in relays, which is the default, 41% can't")
(push) (assert (and (= relays 0.75) (<= faulty 0.41))) (check-sat) (pop)

(echo "found: with 75% in relays, 42% forges")
(push) (assert (and (= relays 0.75) (= faulty 0.42))) (check-sat) (pop)
