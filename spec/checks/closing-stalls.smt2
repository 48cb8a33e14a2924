; Closing blocks have runs, and each of their rules is needed.

(include "model/small-network.smt2")
(include "model/protocol.smt2")
(include "model/checking-one-table.smt2")
(include "model/closing.smt2")
(assert (and rule-once rule-lock rule-seal))

; v4 is faulty, and has 30% of stake.
(assert (and (= (stake v1) 25) (= (stake v2) 25) (= (stake v3) 20) (= (stake v4) 30)))
(assert (= faulty (group false false false true)))

;   genesis - b1 (iteration 0) - b3      with b5 anywhere
;           \ b2 (iteration 1) - b4
(assert (and (= genesis (parent b1) (parent b2)) (= (iteration b1) 0) (= (iteration b2) 1)))
(assert (and (= (parent b3) b1) (= (parent b4) b2) (sound b3) (sound b4)))

(define-fun may-ratify ((v Validator) (next Block)) Bool
  (not (exists ((earlier Block)) (barred v earlier next))))
; The honest validators that still may are short of a quorum.
(define-fun stuck ((next Block)) Bool
  (not (quorum (group (may-ratify v1 next) (may-ratify v2 next) (may-ratify v3 next) false))))

(push)
  (assert (and rule-inherit rule-check))

  (echo "found: with every rule, a closing block is sealed, and its parent is final without a seal")
  (push)
    (assert (and (sealed b4) (signed v1 Seal b4) (final b2) (not (sealed b2))))
    (check-sat) (include "model/show.smt2")
  (pop)

  (echo "found: with every rule, an attested block of transfers replaced by a lower iteration")
  (push) (assert (and (attested b2) (final b1))) (check-sat) (include "model/show.smt2") (pop)

  (echo "found: with every rule, a ratified closing block replaced, so its Ratify certificate is no receipt")
  (push) (assert (and (attested b2) (ratified b4) (final b1))) (check-sat) (include "model/show.smt2") (pop)
(pop)

(echo "found: with closing blocks numbered 0, the best tip can never be closed, even if the faulty validator helps")
(push)
  (assert (and rule-check (= 0 (iteration b3) (iteration b4)) (best b1)))
  (assert (not (quorum (group (may-ratify v1 b3) (may-ratify v2 b3) (may-ratify v3 b3) true))))
  (check-sat) (include "model/show.smt2")
(pop)

(echo "found: without the Execute certificate, a faulty validator fools one other, and the best tip can never be closed")
(push)
  (assert (and rule-inherit (best b1) (stuck b3)))
  (check-sat) (include "model/show.smt2")
(pop)
