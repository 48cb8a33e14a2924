; What a poll of the clocks proves: docs/specification/protocol.md, "Polling the clocks". Times are in milliseconds.
;
; A validator draws a nonce at the true time `asked`, and has the proof at `answered`. In between, each signer found
; its own clock within `slack` of the poll's time. By `quorums`, a quorum includes one of any group that holds a third
; of stake. So one signer is honest with a clock that is not slow, and one is honest with a clock that is not fast.

(declare-const asked Int) (declare-const answered Int) (declare-const now Int)
(declare-const polled Int) (declare-const slack Int) (declare-const own Int)
(declare-const not-slow-signs Int) (declare-const not-slow-reads Int)
(declare-const not-fast-signs Int) (declare-const not-fast-reads Int)
; What the validator's monotonic clock has counted since it asked, and since it was answered.
(declare-const since-asked Int) (declare-const since-answered Int)

(define-fun near ((reading Int)) Bool (<= (- polled slack) reading (+ polled slack)))
(assert (and (<= asked answered now) (<= not-slow-signs answered) (<= not-fast-signs answered)))
(assert (and (>= not-slow-reads not-slow-signs) (<= not-fast-reads not-fast-signs) (near not-fast-reads)))
(assert (and (<= 0 since-answered (- now answered)) (<= since-answered since-asked (- now asked))))

(define-fun earliest () Int (+ (- polled slack) since-answered))
(define-fun latest () Int (+ polled slack since-asked))
(define-fun corrected () Int (ite (< own earliest) earliest (ite (> own latest) latest own)))

(define-fun fresh () Bool (<= asked not-slow-signs))
(define-fun unpaused () Bool (= since-asked (- now asked)))
(define-fun whole-quorum () Bool (near not-slow-reads))
(define-fun made-slow () Bool (and (>= own now) (< corrected now)))

(echo "proved: a poll makes no clock fast, even if it is old or the machine is paused")
(push) (assert (and (<= own now) (> corrected now))) (check-sat) (pop)

(echo "proved: a poll makes no clock slow")
(push) (assert (and fresh unpaused whole-quorum made-slow)) (check-sat) (pop)

(echo "found: a clock that is a day fast is brought to within two seconds")
(push)
  (assert (and fresh unpaused whole-quorum (= slack 1000) (= own (+ now 86400000)) (<= now corrected (+ now 2000))))
  (check-sat)
(pop)

(echo "found: without the nonce, an old poll makes a clock slow")
(push) (assert (and unpaused whole-quorum made-slow)) (check-sat) (pop)

(echo "found: so does a poll that is kept across a pause")
(push) (assert (and fresh whole-quorum made-slow)) (check-sat) (pop)

(echo "found: so does a poll of less than a quorum")
(push) (assert (and fresh unpaused made-slow)) (check-sat) (pop)
