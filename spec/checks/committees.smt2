; A quorum of stake can always validate a block: docs/specification/protocol.md, section 4.
;
; No other proof rests on committees, since the model offers a validator any block. So this is only about progress.
; A drawn committee gives a validator its fair number of seats, to within one. Here one validator is away.

(declare-const total Int) (declare-const away Int) (declare-const faulty Int) (declare-const seats-away Int)
(assert (and (<= 0 away) (< (* 3 away) total) (<= 0 faulty) (< (* 3 faulty) total)))

(define-fun quorum ((held Int) (all Int)) Bool (> (* 3 held) (* 2 all)))
(define-fun is-drawn-of-300 () Bool (and (= total 3000000) (< (- 10000) (- (* 10000 seats-away) away) 10000)))

(echo "found: a quorum of stake that is no quorum of a drawn committee")
(push) (assert (and is-drawn-of-300 (not (quorum (- 300 seats-away) 300)))) (check-sat) (pop)

(echo "proved: if the whole table is the committee, any quorum of stake validates")
(push) (assert (not (quorum (- total away) total))) (check-sat) (pop)

(echo "proved: and faulty stake can't validate without over a third that is honest")
(declare-const honest-signers Int)
(push) (assert (and (quorum (+ faulty honest-signers) total) (<= (* 3 honest-signers) total))) (check-sat) (pop)
