#include "host/signed_vouch.h"

#include <gtest/gtest.h>

namespace harborline::host {
namespace {

TEST(SignedVouch, HoldsOnlyForItsRegionReasonOperatorAndAuthority) {
  const wire::SigningKey authority(wire::Seed{1});
  const VouchTerms terms{RegionId{3}, "flooded", {7}};
  const OperatorRequest request{1, signed_vouch(terms, authority)};
  const Vouch order = std::get<Vouch>(parse_request(serialize_request(request)).value().body);
  const auto is_taken = [&](const Vouch& one) { return is_signed(one, terms.by, authority.public_key()); };
  EXPECT_TRUE(is_taken(order));
  EXPECT_FALSE(is_taken({order.region, order.reason}));
  EXPECT_FALSE(is_taken({RegionId{4}, order.reason, order.signature}));
  EXPECT_FALSE(is_taken({order.region, "burnt", order.signature}));
  EXPECT_FALSE(is_taken(signed_vouch({terms.region, terms.reason, {8}}, authority)));
  EXPECT_FALSE(is_taken(signed_vouch(terms, wire::SigningKey(wire::Seed{2}))));
}

}  // namespace
}  // namespace harborline::host
