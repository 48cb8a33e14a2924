; How much stake must be ready before a new version starts. All stake is 1. An honest validator signs Ready only if it
; has the new build, and can't vote under the new version without it. A faulty one may sign and then fall silent.

(declare-const live-ready Real) (declare-const live-unready Real)  ; honest and connected
(declare-const rest-ready Real) (declare-const rest-unready Real)  ; faulty or away
(assert (and (>= live-ready 0) (>= live-unready 0) (>= rest-ready 0) (>= rest-unready 0)))
(assert (= (+ live-ready live-unready rest-ready rest-unready) 1))

; The promise is that 70% is enough. Its slack is what that has beyond a quorum.
(assert (>= (+ live-ready live-unready) 0.7))
(define-fun slack () Real (- 0.7 (/ 2 3)))
(define-fun unready () Real (+ live-unready rest-unready))
(define-fun stalls () Bool (<= live-ready (/ 2 3)))

(echo "proved: if less than the slack is not ready, any 70% of stake has a quorum that can follow the new version")
(push) (assert (and (< unready slack) stalls)) (check-sat) (pop)

(echo "found: a version that starts with 90% ready can stall the chain")
(push) (assert (and (= unready 0.1) stalls)) (check-sat) (pop)

(echo "found: and so can one that starts with just the slack not ready")
(push) (assert (and (= unready slack) stalls)) (check-sat) (pop)
