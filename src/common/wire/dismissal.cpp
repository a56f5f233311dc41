#include "wire/dismissal.h"

namespace harborline::wire {
namespace {

constexpr std::string_view kPurpose = "dismissal";

}  // namespace

Dismissal dismiss(const SigningKey& authority, const PublicKey& key) {
  return {key, authority.sign(kPurpose, key)};
}

bool Dismissal::is_signed_by(const PublicKey& authority) const {
  return verify(authority, kPurpose, key, signature);
}

Bytes datagram_of_dismissals(const Dismissals& dismissals) {
  return encode(std::tie(Dismissals::kType, dismissals));
}

std::optional<Dismissals> parse_dismissals(ByteView datagram) {
  if (datagram.empty() || datagram.front() != Dismissals::kType) return std::nullopt;
  return decode<Dismissals>(datagram.subspan(1));
}

}  // namespace harborline::wire
