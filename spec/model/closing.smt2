; Heights come in pairs: a block of transfers, and then its closing block.
;
; This file only narrows what honest validators sign, so checks/safety.smt2 covers closing
; blocks already. The new danger is a stall. A closing height has no further iterations to
; try, so if honest validators spend their votes on the wrong block, the chain stops for good.

(declare-fun even (Int) Bool)
(assert (even 0))
(assert (forall ((b Block))
  (! (=> (distinct b genesis) (distinct (even (height b)) (even (height (parent b)))))
     :pattern ((parent b)))))
(define-fun closing ((b Block)) Bool (and (distinct b genesis) (even (height b))))

; Execution is deterministic, and a closing block has nothing in it but results.
(assert (forall ((a Block) (b Block))
  (=> (and (closing a) (closing b) (sound a) (sound b) (= (parent a) (parent b)))
      (= a b))))

; Above iteration 0, a block of transfers gets no Seal.
(assert (forall ((v Validator) (b Block))
  (=> (and (honest v) (signed v Seal b) (> (iteration b) 0)) (closing b))))

; This rule is named so that a check can leave it out.
(define-fun rule-inherit () Bool (forall ((b Block))
  (=> (and (closing b) (sound b)) (= (iteration b) (iteration (parent b))))))

; Who can still vote

; A block is known if an honest validator has seen it ratified. An attacker may hide others.
(declare-fun known (Block) Bool)
(assert (forall ((b Block)) (=> (known b) (ratified b))))
(assert (forall ((v Validator) (b Block))
  (! (=> (and (honest v) (signed v Ratify b)) (known (parent b)))
     :pattern ((in v (signers Ratify b)) (parent b)))))
(assert (forall ((v Validator) (b Block))
  (=> (and (honest v) (signed v Attest b)) (known b))))

; The fork choice: the tip that honest validators share once they have compared notes.
(define-fun best ((tip Block)) Bool
  (and (known tip)
       (forall ((b Block))
         (=> (known b)
             (or (< (height b) (height tip))
                 (and (= (height b) (height tip)) (>= (iteration b) (iteration tip))))))))

; v's votes on `earlier` forbid it to ratify `next`.
(define-fun barred ((v Validator) (earlier Block) (next Block)) Bool
  (or (and (signed v Ratify earlier) (breaks-once earlier next))
      (and (signed v Attest earlier) (breaks-lock earlier next))
      (and (signed v Seal earlier) (breaks-seal earlier next))))
