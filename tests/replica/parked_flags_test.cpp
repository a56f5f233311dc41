#include <gtest/gtest.h>

#include "custody/custody.pb.h"
#include "judge/dossier.h"
#include "replica/copy.h"
#include "replica/stubs.h"
#include "schema/message.h"

namespace harborline::replica {
namespace {

Bytes parked_with(std::uint32_t flags) {
  judge::Dossier dossier{.flags_raised = flags};
  for (std::uint32_t serial = 1; serial <= flags; ++serial) dossier.open_flags.push_back({.serial = serial});
  custody::pb::Home home;
  home.set_hop(2);
  home.set_dossier(schema::field_of(judge::stored(dossier)));
  return schema::serialize(home);
}

TEST(ParkedFlags, AreCountedWithoutTheDisk) {
  using Counts = std::map<VehicleId, std::uint32_t>;
  Copy copy({}, {{{Table::kParked, 1}, stub_of(parked_with(2))},
                 {{Table::kParked, 2}, stub_of(parked_with(0))},
                 {{Table::kParked, 3}, parked_with(1)}});
  EXPECT_EQ(copy.parked_flags(), (Counts{{VehicleId{1}, 2}, {VehicleId{3}, 1}}));
  copy.advance({Epoch{1}, 1, 1}, {{{Table::kParked, 1}, std::nullopt},
                                  {{Table::kParked, 2}, parked_with(3)},
                                  {{Table::kParked, 3}, parked_with(0)}});
  copy.shelve();
  EXPECT_EQ(copy.parked_flags(), (Counts{{VehicleId{2}, 3}}));
}

}  // namespace
}  // namespace harborline::replica
