#include "client/contact_file.h"

#include "wire/key_file.h"

namespace harborline::client {
namespace {

constexpr std::string_view kKind = "contacts";

struct Stored {
  wire::Signature owner{};
  KnownNodes nodes;

  void fields(auto& io) { io(owner, nodes); }
};

}  // namespace

KnownNodes read_contacts(const std::filesystem::path& path, const wire::Certificate& owner) {
  try {
    auto stored = wire::read_key_file<Stored>(path, kKind);
    if (stored.owner != owner.signature) return {};
    return std::move(stored.nodes);
  } catch (const std::runtime_error&) {
    return {};
  }
}

bool write_contacts(const std::filesystem::path& path, const wire::Certificate& owner,
                    const KnownNodes& nodes) {
  try {
    wire::write_key_file(path, kKind, Stored{owner.signature, nodes});
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace harborline::client
