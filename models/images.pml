/* Images and laying: L8 and L9. It goes on where logger.pml ends, with every full copy lost and the logger's tail left.
 *
 * A value is the set of writes that made it. At the anchor each key also has GAP, a write that the survivor's older
 * copy lacks, so an effect that is applied to that copy gives a value which the shard never had. An image comes in two
 * parts, and the first leaves half a value. The logger has any prefix of the stream. A primary may be replaced by one
 * that has any longer prefix, and that one answers repeats of the writes which it inherits.
 *
 * BREAK_* breaks a rule. DRAFT_* is a looser reading that fails; FIX marks what the code does. */
#include "common.h"

#ifndef WRITES
#define WRITES 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#define LONGEST (7 * WRITES + 6 * (RESTARTS + 1))
#define GAP     16
#define HALF    32
#define LATER   64

mtype = { change, copy, opening, owed, first_part, second_part, last };
typedef Entry { mtype kind; byte key, value }   /* a write's value is its bit, and an opening's is its `since` */
Entry stream[LONGEST];
byte end, synced, commit;
byte real[2] = GAP;                 /* the primary's data */
byte covered, debt, begun;          /* sets of keys: imaged in this tenure; owed; half imaged */
bool owing, opened;
byte held_from;                     /* no reply shows the stream beyond this while an image is owed */
byte writes, restarts;
byte shown;                         /* how many of the writes replies have shown */
byte data[2], next;                 /* the recovered primary's keys, and how far it has laid the tail */
bool lost, laying, served;
hidden byte no_lost_write, only_real_values, i, j, k, since, from, out[2];
hidden byte was[2 * (WRITES + 1)];

inline append(what, which, bits) { stream[end].kind = what; stream[end].key = which; stream[end].value = bits; end++ }
#define KEY(at)      stream[at].key
#define IS_WRITE(at) (stream[at].kind == change || stream[at].kind == copy)
#define APPLY(keys, at) \
  if \
  :: stream[at].kind == change -> keys[KEY(at)] = keys[KEY(at)] | stream[at].value \
  :: stream[at].kind == copy -> keys[KEY(at)] = keys[1 - KEY(at)] | stream[at].value \
  :: stream[at].kind == first_part -> keys[KEY(at)] = HALF \
  :: stream[at].kind == second_part -> keys[KEY(at)] = stream[at].value \
  :: else \
  fi

/* Gives the data after the first `length` entries in `out`, their count of writes in k, and each state until then in `was`. */
inline replay(length) {
  out[0] = GAP; out[1] = GAP; k = 0;
  for (i : 0 .. 2 * WRITES + 1) { was[i] = GAP }
  for (i : 0 .. length - 1) {
    if :: IS_WRITE(i) -> APPLY(out, i); k++; was[2 * k] = out[0]; was[2 * k + 1] = out[1] :: else fi
  }
}

inline write(what, which) {
  d_step {
    !lost && opened && !owing && writes < WRITES;
#ifdef DRAFT_L8_COPY                /* a key that is copied over is written whole */
    k = what == copy || IN(which, covered);
#else                               /* FIX: only if its source was */
    k = IN((what == copy -> 1 - which : which), covered);
#endif
#ifdef BREAK_L8_IMAGES
    k = true;
#endif
    if
    :: !k ->
       owing = true; debt = BIT(which); covered = covered & ~debt; held_from = end;
#ifndef BREAK_L8_OWED               /* nothing says that an image is to follow */
       append(owed, debt, end)
#endif
    :: else -> covered = covered | BIT(which)
    fi;
    append(what, which, BIT(writes)); APPLY(real, end - 1); writes++
  }
}

inline describe(which) {
  d_step {
    !lost && owing && IN(which, debt);
    if
    :: IN(which, begun) -> append(second_part, which, real[which]); begun = 0; debt = debt & ~BIT(which); covered = covered | BIT(which)
    :: else -> append(first_part, which, 0); begun = begun | BIT(which)
    fi
  }
}

/* It owes the keys that its stream shows to be owed, and those of the writes beyond its commit mark. */
inline open() {
  since = commit; k = 0;
#ifndef DRAFT_L8_INHERITED          /* it looks only beyond its commit mark */
  for (i : 0 .. end - 1) {
    if
    :: stream[i].kind == opening || stream[i].kind == owed -> k = stream[i].key; since = stream[i].value
    :: stream[i].kind == last -> k = 0; since = commit
    :: else
    fi
  }
  if :: since > commit -> since = commit :: else fi;
#endif
  for (i : commit .. end - 1) { if :: IS_WRITE(i) -> k = k | BIT(stream[i].key) :: else fi }
  debt = k; owing = true; opened = true; held_from = since; append(opening, debt, since)
}

/* Applies the tail from `next` to the next place at which no image is owed, as one group. */
inline lay() {
  from = next; j = next; k = (next > 0);    /* k: whether all that it has read is settled */
  do
  :: j == synced -> next = synced; break
  :: else ->
     if
     :: stream[j].kind == opening -> k = false; from = MAX(from, stream[j].value); since = j
     :: stream[j].kind == owed -> k = false; since = j
     :: stream[j].kind == last -> k = true
     :: else -> if :: k -> since = j :: else fi
     fi;
     j++;
     if
     :: k -> for (i : from .. j - 1) { if :: IS_WRITE(i) || i >= since -> APPLY(data, i) :: else fi }; next = j; break
     :: else
     fi
  od
}

/* Sets j if the key has a value that the shard had after `least` writes or more. The older copy's is right if those left it alone. */
inline has_value(which, least) {
  replay(synced); from = k;
  j = data[which] == 0 && was[2 * least + which] == GAP;
  for (i : least .. from) { j = j || data[which] == was[2 * i + which] }
}
inline check_real(which) { has_value(which, 0); CHECK(only_real_values, j || served) }
inline check_kept(which) { has_value(which, shown); CHECK(no_lost_write, (which == 0 && served -> data[0] == LATER : j)) }

active proctype Shard() {
  do
  :: d_step { !lost && !opened; open() }
  :: write(change, 0)
  :: write(change, 1)
  :: write(copy, 0)
  :: describe(0)
  :: describe(1)
  :: d_step { !lost && owing && debt == 0; append(last, 0, 0); owing = false }
  :: d_step { !lost && synced < end; synced++ }
  :: d_step {                       /* a round is committed, and its replies leave */
       !lost && opened && synced == end; commit = end;
#ifdef BREAK_L8_HELD
       replay(end);
#else
       j = (owing -> held_from : end); replay(j);
#endif
       shown = MAX(shown, k)
     }
  :: d_step {                       /* the next primary has only what the logger has */
       !lost && restarts < RESTARTS; restarts++; printf("> a new primary has %d entries\n", synced);
       for (i : synced .. LONGEST - 1) { stream[i].kind = 0; stream[i].key = 0; stream[i].value = 0 }
       end = synced; replay(end); real[0] = out[0]; real[1] = out[1];
       covered = 0; begun = 0; debt = 0; owing = false; opened = false
     }
  :: d_step { !lost; lost = true; laying = true; printf("> every full copy is lost, and the tail has %d entries\n", synced) }
  :: d_step { laying && next < synced; lay(); check_real(0); check_real(1) }
  :: d_step { laying && next > 0 && restarts <= RESTARTS; restarts = RESTARTS + 1; next = 0; printf("> it restarts, and lays the tail again\n") }
  :: d_step { laying && next == synced; laying = false }
#ifdef BREAK_L9_SERVES              /* it serves once it has laid the tail, before a record says so */
  :: d_step { lost && next == synced && !served; served = true; data[0] = LATER }
#else
  :: d_step { lost && !laying && !served; served = true; data[0] = LATER }
#endif
  :: d_step { lost && !laying; check_kept(0); check_kept(1) }
  od
}
