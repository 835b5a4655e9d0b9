package burst;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;

/** A Runtime API client on one blocking connection. It speaks only the HTTP that the host sends. */
final class Client {
  private static final String PREFIX = "/2018-06-01/runtime";
  private static final int END_OF_HEAD = 0x0d0a0d0a;

  private final DataInputStream input;
  private final OutputStream output;

  Client(String address) throws IOException {
    int separator = address.lastIndexOf(':');
    Socket socket = new Socket(Proxy.NO_PROXY);
    socket.setTcpNoDelay(true);
    socket.connect(new InetSocketAddress(address.substring(0, separator), Integer.parseInt(address.substring(separator + 1))));
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new BufferedOutputStream(socket.getOutputStream());
  }

  Reply get(String path) throws IOException {
    output.write(("GET " + PREFIX + path + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
    return receiveReply();
  }

  void post(String path, byte[] body) throws IOException {
    output.write(("POST " + PREFIX + path + " HTTP/1.1\r\nContent-Length: " + body.length + "\r\n\r\n").getBytes(UTF_8));
    output.write(body);
    receiveReply();
  }

  private Reply receiveReply() throws IOException {
    output.flush();
    ByteArrayOutputStream head = new ByteArrayOutputStream();
    for (int lastBytes = 0; lastBytes != END_OF_HEAD; ) {
      int next = input.readUnsignedByte();
      head.write(next);
      lastBytes = lastBytes << 8 | next;
    }
    Reply reply = new Reply(head.toString(UTF_8));
    reply.body = new byte[Integer.parseInt(reply.getHeader("Content-Length"))];
    input.readFully(reply.body);
    return reply;
  }

  static final class Reply {
    private final String head;
    byte[] body;

    Reply(String head) {
      this.head = head;
    }

    /** Returns null for an absent header. */
    String getHeader(String name) {
      String marker = "\r\n" + name + ": ";
      int index = head.indexOf(marker);
      return index < 0 ? null : head.substring(index + marker.length(), head.indexOf("\r\n", index + marker.length()));
    }
  }
}
