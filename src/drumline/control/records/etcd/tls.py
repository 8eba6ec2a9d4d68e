from drumline.wire.certificates import Credentials, write_credentials

__all__ = ["Credentials", "write_credentials"]
