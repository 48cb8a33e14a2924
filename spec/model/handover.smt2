; The protocol while the stake table changes. It takes the place of protocol.smt2.
;
; An electorate is one table, or two jointly. A header names the electorate that votes on
; it, and the one that votes on its children. Any block may start a change to any table, so
; forks may start different changes, or none. Ready votes only delay a start, and are left out.
;
; Honesty is by table: a validator whose old key has leaked may be faulty in one and honest
; in the next. Nothing at all is assumed of a table that never takes over.
;
; What holds of all blocks is defined here and not asserted. The checks say of which blocks they
; need it, since the solver would otherwise lose its way.

(include "model/blocks.smt2")

(declare-datatype Electorate ((electorate (old Table) (new Table))))
(define-fun alone ((t Table)) Electorate (electorate t t))
(define-fun joint ((e Electorate)) Bool (distinct (old e) (new e)))
(define-fun has ((e Electorate) (t Table)) Bool (or (= t (old e)) (= t (new e))))

(declare-fun voters (Block) Electorate)
(declare-fun next (Block) Electorate)
(declare-fun number (Table) Int)
(assert (and (= (next genesis) (alone first)) (= (voters genesis) (alone first)) (= (number first) 0)))

; Certificates. The three conditions are named, so that a check can leave one out.

(declare-const needs-old-quorum Bool)
(declare-const needs-new-quorum Bool)
(declare-const needs-joint-seal Bool)

(define-fun certified ((k Kind) (b Block)) Bool
  (let ((e (voters b)) (g (signers k b)))
    (and (established (old e))
         (=> (or needs-old-quorum (not (joint e))) (quorum-of (old e) g))
         (=> needs-new-quorum (quorum-of (new e) g)))))
(define-fun ratified ((b Block)) Bool (or (= b genesis) (certified Ratify b)))
(define-fun sealed ((b Block)) Bool (certified Seal b))
(define-fun attested ((b Block)) Bool (or (certified Attest b) (sealed b)))

; A handover proof is a joint certificate. A verifier takes a table for established once it has one.
(define-fun hands-over ((proof Block) (t Table)) Bool
  (and (joint (voters proof)) (= (new (voters proof)) t)
       (ite needs-joint-seal (sealed proof) (certified Ratify proof))))
(assert (established first))
(define-fun establishes ((proof Block)) Bool
  (=> (hands-over proof (new (voters proof))) (established (new (voters proof)))))

; What a header may say. Whoever ratifies a retiring block holds a proof from a lower height. It need
; not be the same proof for everyone, and nobody checks that it is of an ancestor.
(declare-fun shown (Block) Block)
(define-fun stays ((b Block)) Bool (= (next b) (voters b)))
(define-fun starts ((b Block)) Bool
  (and (not (joint (voters b))) (= (old (next b)) (old (voters b)))
       (= (number (new (next b))) (+ (number (old (next b))) 1))))
(define-fun retires ((b Block)) Bool
  (and (joint (voters b)) (= (next b) (alone (new (voters b))))
       (hands-over (shown b) (new (voters b))) (= (voters (shown b)) (voters b))
       (< (height (shown b)) (height b))))
(define-fun follows ((b Block)) Bool
  (and (distinct b genesis) (ratified (parent b)) (= (voters b) (next (parent b)))
       (or (stays b) (starts b) (retires b))))

; Honest validators. A signing record spans electorates, but the proofs need the rules only
; between two votes that count in the same table.

(define-fun honestly-signed ((t Table) (v Validator) (k Kind) (b Block)) Bool
  (and (honest-in t v) (has (voters b) t) (signed v k b)))

(define-fun checks ((t Table) (v Validator) (b Block)) Bool
  (and (=> (honestly-signed t v Ratify b) (follows b))
       (=> (honestly-signed t v Attest b) (ratified b))
       (=> (honestly-signed t v Seal b) (signed v Attest b))))

(define-fun keeps-the-rules ((t Table) (v Validator) (a Block) (b Block)) Bool
  (=> (honestly-signed t v Ratify b)
      (not (or (and (honestly-signed t v Ratify a) (breaks-once a b))
               (and (honestly-signed t v Attest a) (breaks-lock a b))
               (and (honestly-signed t v Seal a) (breaks-seal a b))))))

(include "model/claims.smt2")
