; Any honest validator may lose its signing record, any number of times. It
; then draws a nonce, waits to see a ratified block that holds it, and signs
; only at heights at least `gap` above that block: its new record's floor.
;
; Nothing here asks it to have a ledger, or any other block, when it sends the nonce or
; sees it ratified. So the nonce may go first, and a floor that is on disk stays good
; through any stall or restart. A restart with a sound record begins no new one.

(declare-const gap Int)
; If this is false, a committee's certificate will do. The model takes any block to have one.
(declare-const nonce-needs-ratifying Bool)

; When a vote was first signed, and when a block's Ratify certificate first existed.
(declare-fun signed-at (Validator Kind Block) Int)
(declare-fun ratified-at (Block) Int)
(assert (forall ((v Validator) (b Block))
  (=> (and (ratified b) (signed v Ratify b))
      (< (signed-at v Ratify b) (ratified-at b)))))

; An honest validator has seen the certificates that its vote rests on.
(assert (forall ((v Validator) (k Kind) (b Block))
  (! (=> (and (honest v) (signed v k b))
         (< (ratified-at (ite (= k Ratify) (parent b) b)) (signed-at v k b)))
     :pattern ((signed-at v k b) (parent b)))))

; The record that a vote went into, named by the time it was begun: 0 for the
; validator's first. Once a record is begun, the earlier ones take no more votes.
(declare-fun record (Validator Kind Block) Int)
(assert (forall ((v Validator) (k Kind) (b Block))
  (=> (signed v k b) (<= 0 (record v k b) (signed-at v k b)))))
(assert (forall ((v Validator) (j Kind) (a Block) (k Kind) (b Block))
  (=> (and (signed v j a) (signed v k b) (< (record v j a) (record v k b)))
      (< (signed-at v j a) (record v k b)))))

; Within one record the validator keeps the three rules, and the height at
; which it ratifies never goes down. Nothing is assumed between records.
(define-fun remembers ((v Validator) (k Kind) (a Block) (b Block)) Bool
  (and (honest v) (signed v k a) (signed v Ratify b) (= (record v k a) (record v Ratify b))))
(assert (forall ((v Validator) (a Block) (b Block))
  (and (=> (remembers v Ratify a b) (not (breaks-once a b)))
       (=> (remembers v Attest a b) (not (breaks-lock a b)))
       (=> (remembers v Seal a b) (not (breaks-seal a b))))))
(define-fun ratifies-upwards () Bool (forall ((v Validator) (a Block) (b Block))
  (=> (and (remembers v Ratify a b) (< (signed-at v Ratify a) (signed-at v Ratify b)))
      (<= (height a) (height b)))))

; The block in which the signer had seen the nonce of that vote's record ratified.
; The nonce can't be guessed, so nobody signed that block before it was drawn.
(declare-fun nonce-block (Validator Kind Block) Block)
(assert (forall ((v Validator) (k Kind) (b Block))
  (! (=> (and (honest v) (signed v k b) (> (record v k b) 0))
         (let ((fresh (nonce-block v k b)))
           (and (=> nonce-needs-ratifying (quorum (signers Ratify fresh)))
                (< (ratified-at fresh) (signed-at v k b))
                (>= (height b) (+ (height fresh) gap))
                (forall ((u Validator))
                  (=> (signed u Ratify fresh) (> (signed-at u Ratify fresh) (record v k b)))))))
     :pattern ((nonce-block v k b)))))
