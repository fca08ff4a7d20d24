quorate_layer(messaging quorate_base lib::absl
              ORDER post trail gap_detector audience ledger frames host rounds wires hub publisher outbox listener exchange)
