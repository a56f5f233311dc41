#include "client/contact_file.h"

#include "wire/key_file.h"

namespace harborline::client {
namespace {

constexpr std::string_view kKind = "contacts";

struct Stored {
  wire::Signature owner{};
  std::vector<wire::Contact> contacts;

  void fields(auto& io) { io(owner, contacts); }
};

}  // namespace

std::vector<wire::Contact> read_contacts(const std::filesystem::path& path, const wire::Certificate& owner) {
  try {
    auto stored = wire::read_key_file<Stored>(path, kKind);
    if (stored.owner != owner.signature) return {};
    return std::move(stored.contacts);
  } catch (const std::runtime_error&) {
    return {};
  }
}

bool write_contacts(const std::filesystem::path& path, const wire::Certificate& owner,
                    const std::vector<wire::Contact>& contacts) {
  try {
    wire::write_key_file(path, kKind, Stored{owner.signature, contacts});
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace harborline::client
