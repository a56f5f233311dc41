// A vouch needs no quorum, so the node that takes it may have missed its operator's revocation. It therefore
// takes only one that the authority has signed for that operator.
#pragma once

#include "base/codec.h"
#include "host/operator_messages.h"
#include "wire/keys.h"

namespace harborline::host {

inline constexpr std::string_view kVouchPurpose = "harborline vouch 1";

struct VouchTerms {
  RegionId region{};
  std::string reason;
  wire::PublicKey by{};

  void fields(auto& io) { io(region, reason, by); }
};

inline Vouch signed_vouch(const VouchTerms& terms, const wire::SigningKey& authority) {
  return {terms.region, terms.reason, encode(authority.sign(kVouchPurpose, encode(terms)))};
}

inline bool is_signed(const Vouch& order, const wire::PublicKey& by, const wire::PublicKey& authority) {
  const auto signature = decode<wire::Signature>(order.signature);
  return signature && wire::verify(authority, kVouchPurpose,
                                   encode(VouchTerms{order.region, order.reason, by}), *signature);
}

}  // namespace harborline::host
