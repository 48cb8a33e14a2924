; A restart: validators halt, and the operators name a base from which a new table goes on.
; A run is every vote that the old tables ever sign, so it covers "lost" validators that come back later.

(declare-const base Block)
(declare-const halters Group)
(declare-fun tip (Validator) Block)

(define-fun as-good ((a Block) (b Block)) Bool
  (or (> (height a) (height b)) (and (= (height a) (height b)) (<= (iteration a) (iteration b)))))

; The base must be as good as a halter's tip, or be its parent. A Halt names only the tip's height and iteration, and its
; parent's iteration.
(declare-const needs-the-very-parent Bool)
(define-fun covers ((t Block)) Bool
  (or (as-good base t)
      (and (= (height t) (+ (height base) 1))
           (ite needs-the-very-parent (= (iteration base) (iteration (parent t))) (<= (iteration base) (iteration (parent t)))))))

; An honest halter signs nothing more, so its tip is as good as all that it ever attests.
(define-fun halts-honestly ((v Validator) (b Block)) Bool
  (and (ratified (tip v)) (covers (tip v)) (=> (signed v Attest b) (as-good (tip v) b))))

; A block has receipts if it is a sealed block's ancestor, or is sealed and has an attested child. The witness is that
; sealed block, or that child.
(define-fun has-receipts ((a Block) (witness Block)) Bool
  (and (distinct witness a) (extends witness a) (or (sealed witness) (and (sealed a) (attested witness)))))
