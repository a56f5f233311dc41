#include "console/server.h"

#include <absl/strings/escaping.h>
#include <sodium.h>

#include <thread>

#include "base/error.h"
#include "base/file.h"
#include "console/api.h"

namespace harborline::console {
namespace {

// A question to a silent region holds one for a few seconds.
constexpr std::size_t kThreads = 24;
// Enough to decide on every flag that the page lists.
constexpr std::size_t kMaxRequestBytes = 2 << 20;
constexpr std::size_t kMaxLeafletBytes = 16 << 20;

using Files = std::map<std::string, std::string>;

Files page_files() {
  Files files{
#include "page_files.inc"
  };
  for (const char* name : {"leaflet.min.js", "leaflet.css"}) {
    try {
      files[name] =
          InputFile(std::filesystem::path(HARBORLINE_LEAFLET_DIR) / name).read_all(kMaxLeafletBytes);
    } catch (const Error& error) {
      throw Error("{}. Install the package libjs-leaflet", error.what());
    }
  }
  return files;
}

http::Response page_file(const Files& files, const http::Request& request) {
  static const std::map<std::filesystem::path, const char*> kTypes{{".html", "text/html; charset=utf-8"},
                                                                   {".css", "text/css; charset=utf-8"},
                                                                   {".js", "text/javascript; charset=utf-8"},
                                                                   {".svg", "image/svg+xml"},
                                                                   {".yaml", "text/plain; charset=utf-8"}};
  const auto file = files.find(request.path.size() <= 1 ? "index.html" : request.path.substr(1));
  if (file == files.end() || request.method != "GET") return {.status = 404};
  return {200, kTypes.at(std::filesystem::path(file->first).extension()), file->second};
}

std::string fresh_secret() {
  std::string bytes(24, '\0');
  randombytes_buf(bytes.data(), bytes.size());
  return absl::BytesToHexString(bytes);
}

// A header and no cookie, so another site's page can't act in the operator's name.
bool bears(const http::Request& request, const std::string& secret) {
  const std::string expected = "Bearer " + secret;
  return request.authorization.size() == expected.size() &&
         sodium_memcmp(request.authorization.data(), expected.data(), expected.size()) == 0;
}

}  // namespace

void serve(const cluster::Directory& directory, const Offer& offer, const Listening& listening,
           const std::function<void(const std::string& url)>& on_ready) {
  Files files = page_files();
  if (!offer.owner.empty()) files["index.html"] = files.at("owner.html");
  const std::string secret = fresh_secret();
  Api api(directory, offer);
  const auto answer = [&](const http::Request& request) {
    http::Response response = !request.path.starts_with("/api/") ? page_file(files, request)
                              : bears(request, secret)
                                  ? api.answer(request)
                                  : refusal(401, "open the address that `harborline console` printed");
    response.headers.insert(
        {{"Content-Security-Policy", "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'"},
         {"X-Content-Type-Options", "nosniff"},
         {"Cache-Control", "no-store"}});
    return response;
  };
  const std::string& address = listening.address;
  std::optional<http::Server> server;
  try {
    server.emplace(
        http::Options{address, static_cast<std::uint16_t>(listening.port), kThreads, kMaxRequestBytes},
        answer);
  } catch (const Error& error) {
    throw Error("{}. Choose another with --port", error.what());
  }
  // A browser keeps the fragment to itself, so the secret is in no request line or log.
  on_ready(fmt::format("http://{}:{}/#{}",
                       address.find(':') == std::string::npos ? address : '[' + address + ']', server->port(),
                       secret));
  while (true) std::this_thread::sleep_for(1h);
}

}  // namespace harborline::console
