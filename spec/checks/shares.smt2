; What two parameters buy: the share of stake that has ledger nodes, which is that of the relays, and the
; share that a Check or Execute certificate needs. All stake is 1, and any group of signers splits it into
; these sums. A relay is gone if it is offline, or has lost its disk.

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

; The genesis allows no others.
(declare-const check-share Real)
(assert (and (> check-share (/ 1 3)) (<= check-share (- relays (/ 1 3)))))

(push)
  (assert (< (+ faulty gone) (/ 1 3)))

  ; A relay saves the list of a block's batches when it ratifies the block.
  (echo "proved: with under a third faulty or gone, every quorum has a live honest relay")
  (push) (assert (and (> signers (/ 2 3)) (= live-signers 0))) (check-sat) (pop)

  (echo "proved: with under a third faulty or gone, the other ledger nodes can make a certificate")
  (push) (assert (< live check-share)) (check-sat) (pop)

  ; An honest collector waits for that once it has seen ledger nodes disagree, so that two builds don't both get a certificate.
  (echo "proved: with under a third faulty or gone, the other ledger nodes hold over half of all ledger nodes' stake")
  (push) (assert (<= live (/ relays 2))) (check-sat) (pop)
(pop)

; From here on the signers are those of a Check certificate. An honest leaf has no ledger node, and signs none.
(assert (and (= leaf-signers 0) (>= signers check-share)))

(echo "proved: with under a third faulty or gone, a live honest ledger node signed every Check certificate")
(push) (assert (and (< (+ faulty gone) (/ 1 3)) (= live-signers 0))) (check-sat) (pop)

; Beyond the promise. To forge is to make a certificate that no honest ledger node signed.
(assert (= 0 live-signers gone-signers))

(echo "proved: forging takes the whole of the certificate's share, which by default is 37%")
(push) (assert (< faulty check-share)) (check-sat) (pop)

(echo "found: with the defaults, 37% forges")
(push) (assert (and (= relays 0.75) (= check-share 0.37) (= faulty 0.37))) (check-sat) (pop)
