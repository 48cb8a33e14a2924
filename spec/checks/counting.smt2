; Counting through a stall: docs/specification/protocol.md, section 3. Times are in milliseconds.
;
; A validator saw at the true time `seen` that a block dated `ratified` had been ratified. It may ratify a later one once
; it has counted as far as that block's time. By `quorums`, every quorum has an honest validator whose clock is not fast,
; and this is one. `lead` is the most that any block has been ahead of the true time when it was ratified.

(declare-const seen Int) (declare-const now Int) (declare-const own Int) (declare-const counted Int)
(declare-const ratified Int) (declare-const dated Int)
(declare-const tolerance Int) (declare-const lead Int)
(assert (and (<= seen now) (<= own now) (<= 0 tolerance lead) (<= 0 counted)))

(define-fun was-ratified () Bool (<= ratified (+ seen lead)))
(define-fun never-gains () Bool (<= counted (- now seen)))
(define-fun ratifies ((allowance Int)) Bool (or (<= dated (+ own tolerance)) (<= dated (+ ratified counted allowance))))
(define-fun lead-grows () Bool (> dated (+ now lead)))

(echo "proved: counting never puts the chain's time further ahead than it has been")
(push) (assert (and was-ratified never-gains (ratifies 0) lead-grows)) (check-sat) (pop)
; So by induction, a chain that starts within the tolerance stays within it.

(echo "found: a clock that is two minutes slow ratifies a jump of 20 s")
(push) (assert (and was-ratified never-gains (ratifies 0) (= lead 2000) (= own (- now 120000)) (= now dated (+ ratified 20000)))) (check-sat) (pop)

(echo "found: with the tolerance added to the count, the chain's time gains")
(push) (assert (and was-ratified never-gains (ratifies tolerance) lead-grows)) (check-sat) (pop)

(echo "found: so it does with a count from a block that was only proposed")
(push) (assert (and never-gains (ratifies 0) lead-grows)) (check-sat) (pop)

(echo "found: and with a count that includes a clock's correction")
(push) (assert (and was-ratified (ratifies 0) lead-grows)) (check-sat) (pop)
